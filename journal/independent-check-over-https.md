# The independent check over HTTPS

The [earlier checks](independent-check.md) ran over plain HTTP, and any fault excused every drop. Since then joins enter at servers, saves
no longer wait for viewers, and [the promises are stricter](corrected-promises.md). A model that wrote none of the product and none
of the checkers repeated the check.

## What is promised, and what covers it

| Promise | Checks of `test/blackbox` | Runs |
|---|---|---|
| 1. Durable on two hosts before any acknowledgement or delivery | `saved/*` after power loss, which drops unsynced writes | Hosts |
| 1. Fetchable for 300 s despite one lost disk, also after the broadcast; two copies again in 60 s | `saved/*` after two disk losses 60 s apart | Hosts, 6 |
| 1, 2. An old or empty etcd: no reused number, no false 404 or 410, holders keep serving, a command restores service | `saved/*`, `one-content/*`, `order/false-offline`, `numbering-reversed`, with nothing excused until the restore | Hosts, 5 |
| 2. One digest for each number; a retry gets its number | `one-content/*` | All |
| 3. Increasing deliveries, exact markers, no skip of an owed segment, a 15 s backlog | `order/*`, `client/*`, `hls/*` | All; the backlog in 3, 7, 8 |
| 4. An outcome by A + 6 s; a server that is cut off gives up its viewers; no silence | `freshness/*`, `api/headers-late`, `hold-time` | All; partitions on hosts; slow links in 1 to 8 |
| 4. The Go viewer's 6 s or 4 s after its own server fails | `freshness/late`, `resume-late`, `resume-refused` | Hosts, 1 to 6 |
| 5. A retry hint; no admitted viewer dropped; displaced viewers first | `api/headers`, `overload/*`, in raids that exceed the cluster's capacity | All but 8 |
| 6. No save waits for a viewer; no viewer harms another | `isolation/*`, and all of the above beside adversaries | All; adversaries in 7, 8 |
| A fault excuses only what it touched, for 10 s more | An admin snapshot before each fault | Hosts, 1 to 6 |
| A node with an old or empty disk gives no wrong answer | `saved/*`, `one-content/*` | Hosts, 6 |
| Tokens survive a clock step of up to 15 minutes | `api/token-not-renewed`, `overload/*` | Hosts |
| A drain or an outage of etcd or directory nodes goes unnoticed; a takedown takes 6 s | The scope `transparent`; `takedown/served` | 1 to 5 |
| Bad requests are refused and change nothing | `blackbox contract` | Contract |

This plan does not cover CPU shortages, redirect storms, 20,000 lookups a second, private streams, real players or a rolling upgrade.
The lab and `test/e2e` do.

## The plan

It was committed before its first run. Rehearsals of the test bed use seeds from 1900. All runs use HTTPS and run at the same time, each seed once.
After a change of the product, the whole plan is repeated with the same seeds.

**One machine.** `blackbox local --duration 8m`, each on a 4-core virtual machine of its own:

| Run | Seed | Options |
|---|---|---|
| 1, 2 | 2001, 2002 | |
| 3 | 2003 | `--upload-stall 12s` |
| 4 | 2004 | `--upload-rate-ratio 1.35` |
| 5 | 2005 | `--faults wipe-etcd,roll-back-etcd,wipe-etcd-in-restart,roll-back-etcd-in-restart,takedown` |
| 6 | 2006 | `--faults wipe-holders,roll-back,wipe-after-save,lose-holders-in-save,pause-and-kill` |
| 7 | 2007 | `--faults '' --duration 5m --upload-stall 12s`, with all adversaries |
| 8 | 2008 | The `--control-stream` command of [the manual](../docs/verification.md) |
| Contract | | `blackbox contract` on `bitlark dev`, over plain HTTP, which is all that it supports |

**Hosts.** `blackbox record --seed 2000 --duration 540s` on a 3-core load host. Nine 1-core virtual machines form three regions, 60 to 100 ms apart.
Each runs a server of 20 Mbit/s and a directory node, and the first of each region an etcd member. Raids of 400 viewers overload the cluster
for a third of the time. Each host sends a datagram to all others every 50 ms, and the gaps give each fault's interval by the recorder's clock.

| Seconds | Fault |
|---|---|
| 20 to 26 | SIGKILL of host 2 |
| 42 to 52 | Pause of host 5 |
| 68 to 72 | Power loss of host 8 |
| 88 to 100 | Host 3 is cut off |
| 115, 130 | The clocks of hosts 2 and 9 step by 7 minutes in opposite directions, and back |
| 140 | The raided stream's owner restarts on its disk of second 112 |
| 158 to 173 | Region 2 is cut off |
| 190 to 202 | What region 3 sends to the others is lost |
| 218 to 226 | Power loss of regions 1 and 2 |
| 250, 315 | A stream's owner, and then its backup of second 247, restart with empty disks |
| 270 to 280 | What the others send to host 1 is lost |
| 335 to 343 | Power loss of all hosts |
| 370, 395 | All etcd members restart on their disks of second 245; `bitlark etcd restore` |
| 420 to 428, 455 | Power loss of all hosts, after which all etcd members have empty disks; `bitlark etcd restore` |
| 480 to 510 | Pause of region 3 |
