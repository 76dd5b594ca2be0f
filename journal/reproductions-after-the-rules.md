# The reproductions after the redesign

The 146 cases of the bugs of 074a7c2 (F) and the 8 of 61c0118 (G) run on real processes. A redesign can break a fix, or remove a script's trigger so that its pass shows nothing.
No regression was found, but five passes checked little or nothing until their scripts changed.

## Results

Each case ran once for each row, up to 12 at a time on 7 cores of a busy machine.

| Build | Cases | Pass |
|---|---|---|
| c26a8259 | All F, with the changes of set-up below | 146 of 146 |
| c26a8259 | All G, unchanged | 7 of 8 |
| c26a8259 | The stricter `split-jump-early-expiry` | 1 of 1 |
| 95a3da2b | F102, F103, F108, F111, F114, F202 to F205, F503, F506, F508 and the other cases named after takedowns, with the other four stricter scripts | 50 of 50 |

G7, `videojs-never-ends`, still fails: video.js waits 50 s after the end. That is a [stated limit](players-that-miss-a-late-endlist.md).
With the [manual's lines](../docs/play/players.md) in the script's page, video.js ended after 17 s at 95a3da2b.

## Passes that showed too little

| Case | Why | Change | Result |
|---|---|---|---|
| `operator/restore-delayed-write-reuses-numbers` | The restore ends before the proxy's trigger is set, after 1 s | See below | No number is reused |
| `leads/held-streams-write-fails` | It exhausts inodes, and an append needs none | Remove `held-streams.log` before filling each file system | The upload is refused |
| `operator/retry-after-restore-gets-second-number`, `history/known-retry-renumbered-after-restore` | They accept a refusal, and the restore never finishes without the holders | After the refusals, start both holders, and require the first number within 30 s | The first number |
| `ingest/split-jump-early-expiry` | The partition ends the broadcast, as at 61c0118, so it checked 0 fetches | Print the refusals. Before the fetches, publish `run-2` for 10 s. No checked fetch is a set-up error | 0 of 25 fetches fail |

The last three rows still show their bugs at 074a7c2.

**The delayed write.** Two attempts delayed nothing. With the trigger set at once, the command sent no large write, since any node may merge.
With the nodes paused before the command, none reported, since servers report only after the request. These steps work:

1. Start `server-4` after the first saves, and stop it after the backup.
2. Run the restore without the proxy. The other servers report, and it waits for `server-4`.
3. Set the proxy's trigger, and pause the directory node and the running servers until it has fired.
4. Run `etcd restore --continue --remove-stopped=server-4` through the proxy. A trigger that has not fired is a set-up error.

074a7c2 lacks those flags. The second attempt, which has the same checks, shows the bug there.
With `--packet-loss`, the nftables rule now has a counter that must be above 0 after the restore. That variant also shows the bug at 074a7c2.

Only the last output line of each case and about 15 scripts were read, so other triggers may be ineffective too.

## Changes of set-up

| Case | Change | Why |
|---|---|---|
| `connectors/harness.py` | `start_encoder` inserts `time.time_ns()` after the key in its URL | ffmpeg needs a rising run name |
| `access/revoked-key-sets-initialization`, `leads/revoked-key-blocks-files`, `review/mp4-user-data-exhausts-memory`, `review/mpegts-tables-take-quadratic-time` | Each `/ingest/` path has `/1` after the key | The same |
| `access/private-forgotten-after-rollback`, `leads/held-streams-write-fails` | After etcd's data is replaced, start all nodes before waiting for any `/healthz` | A server in a fence is healthy only once all have reported |
| `leads/paused-etcd-leader-undoes-restore` | The proxy also pauses the leader at `merge_id`. It still shows the bug at 074a7c2 | That write now starts the merge |
| `leads/observer-table-full` | `STREAM_COUNT` is 1,100 instead of 150 | [As before](bug-untraced-observations.md#the-reproductions) |
| `operator/drain-ignores-unresolved-range` | Sleep 5 s after adding servers 3 and 4 | As before |
| `operator/drain-omits-segments-from-before-restore` | Without `--control`, repeat `bitlark remove` for each holder for up to 20 s, before the second broadcast | As before |

The other two cases of the earlier list, the failed sync and the copied token, passed without a change.
Two ffmpeg scripts print `restarts detected: 0` from a removed metric; `late-file-restarts-broadcast` decides by the order of the saved files.

## With parts of 400 ms and renditions

At a443d74, with 14 cases at a time on 24 cores, all but four pass.

| Case | Result |
|---|---|
| G7, `videojs-never-ends` | Fails, as above |
| F211, `token-of-dead-server-replayed --variant=copy` | Counted 2 slots in one of two runs, and in one run at 56604d1. Not traced; a planned move's reservation has caused that count before |
| F406, `small-segment-false-slow-link` | Its set-up timed out in four of five runs, and in two of four at 56604d1. Its client waits 2.9 s, which includes TCP's retransmissions. Not traced |
| F407, `paused-directory-behind-proxy` | **A loss:** 12 of 22 segments were dropped. It passed once at 56604d1, with parts of 500 ms |

**F407.** nginx gave every third request to the paused node. A part that hangs is hedged after 1 s, and a hedge that hangs is replaced after 2.5 s, so the publisher saves fewer parts than it gets.

| Option | Result |
|---|---|
| With a single URL, retry and hedge each part by itself | 7 of 18 segments were still dropped. Not kept |
| **`least_conn` in the sample** | Three runs lost nothing, and their slowest saves took 108 to 599 ms |

A proxy that keeps choosing a paused node remains a known issue. A name with several addresses is not affected, by reading, because the publisher keeps the connection that answered.

## F211 and F406 are errors of their scripts

**F406** timed out in 5 of 6 runs. TCP's retransmission after the outage of 0.54 s arrives 0.92 s after that outage begins, which is when the client's timeout of 2.9 s ends.
With a timeout of 6 s, the bound of freshness, 6 of 6 runs pass. The verdict on `slow-link` is unchanged.

**F211** counted 2 slots in 4 of 12 runs. The viewer is alone on a server that is no holder, so within about a second a planned move reserves a slot at a holder, and the gauge includes it.
In the failing run whose log survived, the older slot had ended and redirected, and the second slot had one admission of the kind `moved`. The script now subtracts those admissions.
