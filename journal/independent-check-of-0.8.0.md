# Independent check of 0.8.0

An independent, model-run test of commit e51e83c8, by a model that wrote none of its code.

## Plan

This plan was committed before the first run. Each run is made once and reported whatever its result. No checker is changed.

Two rounds of three `blackbox local --duration 5m` run side by side, with four cores each, over HTTPS: nine servers of 20 Mbit/s, 150 viewers and raids of 400.
`ALL` is `--parts --ingress --access --multitrack-ffmpeg FFMPEG_9`.

| Seed | Load | `--faults` |
|---|---|---|
| 9101 | Plain | `kill-owner,pause-owner,kill-replica,partition-owner,partition-region,kill-etcd,takedown` |
| 9102 | `--parts` | `kill-owner,kill-backup,pause-owner,pause-replica,partition-holders,partition-link,pause-etcd` |
| 9103 | `--ingress --multitrack-ffmpeg FFMPEG_9` | `kill-owner,pause-ingress,pause-backup,partition-owner,kill-etcd,terminate` |
| 9104 | `--access` | `kill-holders,pause-holders,partition-replica,partition-region,kill-etcd-and-owner,kill-directories` |
| 9105 | `ALL` | `wipe-etcd,roll-back-etcd,restart-cluster,wipe-after-save` |
| 9106 | `ALL` | `kill-owner,pause-and-kill,partition-backup,partition-region,pause-etcd,drain` |

A second load generator and checker, which share no code with the project, run on four more cores: three runs of its waves in turn, and beside them two of its mixed load in turn.
Its clusters have three regions and three etcd members, over HTTP. Its mixed load also drives the project's Go client.

| Seed | Load | Faults |
|---|---|---|
| 9111, 9112, 9113 | Waves: 300 streams start together, and then end, restart or are abandoned together. `-streams=300 -move-ratio=15 -change-format` | One near each end, drawn by the seed |
| 9121 | Mixed, 270 s: whole segments, parts, renditions, Low-Latency HLS, raids and takedowns | `--gap 8 --faults single,network,region,transparent,severe` |
| 9122 | Mixed, 270 s, nearly full: `--load-flags off --capacity-mbps 2 --media-flags=-viewers=170` | `--gap 12 --faults kill-region,isolate-region` |

## Results

Every planned run was made once, on 16 cores of a shared 32-core virtual machine. Other loads ran on its other cores, and the analysis on these. Samples of the load average were 4 to 27.

### `test/blackbox`

Deliveries follow another delivery. Stock resumes are late ones after a server's failure, which no promise bounds. Faults are the record's entries, so a restore has several.

| Seed | Exchanges | Deliveries | Faults | Violations | Excused | Stock resumes | Timer delay |
|---|---|---|---|---|---|---|---|
| 9101 | 71,803 | 26,647 | 9 | 2 | 68 | 2 | 12 ms |
| 9102 | 67,546 | 23,080 | 10 | 0 | 255 | 2 | 6 ms |
| 9103 | 70,929 | 26,577 | 8 | 8 | 71 | 3 | 12 ms |
| 9104 | 73,965 | 24,485 | 9 | 4 | 413 | 3 | 12 ms |
| 9105 | 71,067 | 18,180 | 13 | 2 | 1,703 | 4 | 107 ms |
| 9106 | 65,415 | 21,556 | 12 | 3 | 124 | 0 | 7 ms |
| Sum | 420,725 | 140,525 | 61 | **19** | 2,634 | 14 | |

Five of the six runs exit with 1. The traces suggest three errors of the checker. None is a listed known issue, and the checker is unchanged.
They were [confirmed and corrected later](bug-false-alarms-of-the-black-box-check.md).

| Seeds | Count | Check | Trace |
|---|---|---|---|
| 9101, 9103 | 2, 7 | `order/skipped` | After etcd's restart, a new broadcast's numbers jumped, as [designed](../docs/design/ingest.md). Each gap had its marker and contained no saved segment. The checker excuses a jump only for an outage between its two saves, and this one was earlier |
| 9103, 9104 | 1, 2 | `freshness/late`, `freshness/stale-response` | Two Go viewers on 0.3 times the bitrate joined again after `slow-link`, just as a new broadcast began. Each got 204, then the newest segment, which was reset, and a refusal 2.2 to 2.4 s after that segment's save. The checker measured 7.1 to 9.2 s from the position of a body that had been reset before the first refusal |
| 9104, 9105, 9106 | 2, 2, 3 | `access/call-unconfirmed` | A call that made a stream public had no version, and got the documented 428. Each repetition got 204. The checker counts the 428 |

### The second checker

It excuses nothing. It fails a run for a wrong answer, such as a conflict, disorder, a missing marker or a false 404, 410 or end. It only counts refusals and delays, by their relation to a fault.

| Seed | Records | Faults | Wrong answers | Timer delays |
|---|---|---|---|---|
| 9111 | 105,036 | 4 | 0 | Not measured |
| 9112 | 97,553 | 4 | 0 | Not measured |
| 9113 | 103,114 | 4 | 0 | Not measured |
| 9121 | 151,627 | 10 | 0 | None reported |
| 9122 | 73,668 | 10 | 0 | None reported |

Its other counts were sampled, and it was not shown that the promises excuse each. These stand out:

| Seed | Observation | State |
|---|---|---|
| 9111 | All three directory nodes were cut off from all other nodes for 8 s. 84 times, an admitted viewer or HLS player then got 503 from a node other than its last one: 67 `no-capacity` from those directory nodes, and 17 `stale-replica` from servers. This load sends viewers to random nodes on purpose. No viewer's last server refused it | **New, open,** without a test. The promises excuse nothing for admitted viewers while directory nodes are down |
| 9122 | While a region was down or cut off, healthy servers refused their own viewers 16 times, and closed 3 responses. The two refusals that were read were `no-capacity` for HLS players | **Not traced.** A late repair or an upstream fault permits some |
| 9122 | 6 fetches were unanswered in faults that touched their streams. The three that were read lasted 20 to 23 s, in a region's partition. Without a fault, 40 fetches got 503; those that were read had `no-capacity` | Not traced |
| 9122 | A Go viewer got a marker 7.2 s after other renditions had the number | Its own rendition's uploader lagged, and that segment was never saved in it |
| 9122 | A stock viewer was 7.2 s late after its server's crash | No promise bounds that |
| 9121 | 39 uploads were dropped. Those that were read waited for a failover or a start without etcd, or had an index that another rendition had skipped | Documented for those |
| 9121 | Two 204s came over 95 s after the last upload, following a restart of all servers | Probably the documented 90 s after the holders' failure |

Later work reproduced [the refusals of seed 9111](bug-refusals-with-cut-off-directory-nodes.md) and fixed most of them, and traced [the drops and fetches of seed 9122](bug-drops-on-a-nearly-full-cluster.md) in new runs.

## Verdicts

| Promise | Verdict |
|---|---|
| 1. Saved | **Held for data:** no saved segment got 404 or 410, in 14,333 fetches of `test/blackbox` or in the second checker's. Six fetches of the nearly full cluster were unanswered in a region's fault; untraced |
| 2. One content | **Held,** in 186,172 comparisons of `test/blackbox` and in all of the second checker's |
| 3. Order | **Held.** No disorder and no missing marker. The 9 reported skips omit no saved segment |
| 4. Freshness | **3 reported violations** of two viewers on inadequate links, which are new. By the trace it held, and the checker's position is outdated |
| 5. Overload | **Broken 84 times in one fault, which is new,** for viewers that changed their node while all directory nodes were cut off. 19 drops on the nearly full cluster are untraced. `test/blackbox` had no unexcused drop |
| 6. Isolation | **Held** in `test/blackbox`, with no unexcused late or dropped upload. The second checker had none without a fault, apart from 88 `index-passed` in the waves, whose renditions skip on purpose |

No restricted stream was served, no revoked key saved anything, and no ingress had an unexcused lost or repeated frame.

## Not covered

- Scale, several hosts, sustained packet loss, power losses, clock steps, disk faults, a shortage of CPU time, adversarial viewers, and the loss of both holders' disks.
- An upgrade, `blackbox contract`, real players, the watch page, RTMPS, OBS, webhooks and `bitlark record`.
- Rare races: no run exceeded about six minutes, and most kinds of fault occurred once or twice.
