# Regressions at becdeae6 (open)

**Found by** three independent, model-run tests of the latest fixes, on real processes. None has a test yet. "Tried" means in a scratch build.

| Commit | How it shows | Cause | Proposed fix |
|---|---|---|---|
| deb2c1a1 | With `vod` and `%v_.m3u8`, variants named `2048_1024` and `2000_1010` save 0 of 15 files. 03ac1ae5 saves them | `maskTimes` makes their prefixes equal | Prefer a literal prefix in `matchFileName` and `chooseRenditionName`. Tried: 15 of 15 |
| a6bd7a09 | On a link with a burst every 3.3 s at 60% of the bitrate, 11 of 62 deliveries to Go viewers took over 6 s, and none was refused. Before: 0 of 90, and 29 refusals | `recordRead` omits every gap of over 2.9 s | Undo it. Tried: 1 of 91. A paused viewer then gets `slow-link` again |
| 1a9cc554 | After a mass departure and a region's kill in a raid on a full fleet, 77 to 138 of 470 displaced viewers stayed unserved, against 60 to 94 (five seeds) | `getTurnoverBps` counts the departure as turnover | Undo it, or cap it by the earlier rate of joins |
| 9f8ad915 | 3,200 broadcasts on six servers that share one core had 10,226 and 9,061 late saves, against 4,754 and 413 at 29b35bf1. Most runs were invalid | By reading, `computeStartRate` takes the other servers' share of the core for spare time | Use `cautiousStartRate` if the share was low at the last overload. Tried: 2,927 |
| 54f71a01 | Two video tracks that stall for 1.1 s before each keyframe give a segment of 30 s | `decideCut` skips keyframes without a limit | Stop skipping once the video has caught up. Tried: at most 4.9 s |
| f576985b | At an ingress with a half-open predecessor, a competing encoder gets `unavailable` after 10 s instead of `busy` | `openBroadcast` waits although the predecessor has no backlog | Also require queued uploads |
| 38f67529 | A resume at a full server is lowered if a new broadcast has other renditions | `deferRise` applies the token's old index to the new list | Sign the bitrate instead |

**One fix has no effect.** The RTMP probes of f576985b are never sent, so a break before the first frame still blocks a reconnect. `getTCPSocket` misses the node's `*rawsocket.Conn`,
and the test listens with `net.ListenTCP`. With that unwrapped, the reconnect opened after 3.5 s.

**Older bugs from the same tests.** hls.js fails on a clip that starts in an audio dropout, also at 03ac1ae5. Variants with `vod` also lose files with `v%v` and a `-start_number` of 20, 100 or 1000.
