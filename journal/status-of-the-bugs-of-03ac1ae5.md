# What became of the bugs that were known at 03ac1ae5

An independent, model-run review compared each bug and lead of that release with the journal, the commits and the tests at 5684432c. It repeated no reproduction, except where an entry says so. The table was then updated to 7eb24935 from the later commits and entries.
A bug without such evidence is "not reached". "Fixed" rests on the linked entry, which names the test and says whether real processes ran. The [known issues](../docs/known-issues.md) have the present state,
and [the leads](leads-of-0.8.0.md) what has no test. "Open" means reproduced by an expected failure, without a fix.

## Overload and isolation

| Symptom | Status |
|---|---|
| A region's partition causes retries and drops in all regions | [Fixed](bug-region-release.md), with about 400 retries against a target of 200. That region's viewers now [resume later](cost-of-the-overload-fixes.md) |
| Saves never recover from a partition of 10 s | [Fixed](bug-saves-collapse.md). After faults of 60 s they need [22 to 26 s](save-overload.md#result) |
| A paused server's return makes other streams' viewers skip | [Fixed](bug-resubscription-starves-viewers.md) |
| Listings delay saves; an open segment retains the log; one address takes all connections or playback slots | Fixed: [1](bug-listings-delay-saves.md), [2](bug-open-segment-retains-log-files.md), [3](bug-one-address-takes-all-connections.md) |
| Viewers' retries and dials sustain a packet queue | [Partly fixed](packet-queue-recovery.md): recovery takes 14 s at 71% of the packet rate |
| A shared delay moves every viewer | [Fixed](bug-region-release.md) |
| Refusals add load, open the CPU reserve, and announce lost bodies to a whole region | [Fixed](bug-repeated-refusals.md), in unit tests only |
| Silence starts takeovers, repairs, reads of etcd and hedged uploads without a limit | [Fixed](save-overload.md) |
| Source changes repeat segments | [Fixed](bug-source-changes-sustain-full-link.md) |
| Lookups and redials multiply; a peer takes unbounded memory | [Fixed](bug-unbounded-peer-input.md), in unit tests only |
| An expired lease refuses after all the work | [Partly fixed](bug-repeated-refusals.md#left-unchanged): the viewer stays, and the work remains |
| Publishers share the queue of handshakes | [Refuted as a feedback](bug-repeated-refusals.md#left-unchanged), by its author's reasoning only |
| 3 million viewers collapse after a partition | [Partly fixed](full-size-time-table.md#the-last-run-of-080): no collapse and no unanswered fetch, but 54,677 violations in an invalid run. The partition refused 20,664 joins |
| No run on many machines is valid and clean | [Tried and failed](lower-costs.md#a-tenth-of-the-scale) |
| A pause of etcd on two cores refuses viewers | [Not reproduced](resumes-on-busy-cores.md#after-the-reserve-for-broadcasts) in one run |
| Window fetches get no answer | Tried and failed, for [a flood of joins](limits-of-one-core.md#attempts-for-the-window-fetches) and [a repair](leads-on-a-full-cluster.md#window-fetches). The original runs were not repeated |
| A CPU shortage causes millions of reads | [Partly fixed](bug-saves-collapse.md): the benchmark of starts and the partition with parts were not repeated. Starts still overload shared cores: [a limit](cpu-capacity.md) was undone |
| A container's quota disables the CPU reserve | [Fixed](cpu-capacity.md), without a real control group |
| Redirects cycle on full servers | [Refuted](bug-hls-redirect-cycles.md#full-and-saturated-servers). Cycles of moves and forwards are [fixed](bug-hls-redirect-cycles.md#cycles-without-a-counted-redirect), and five long reloads are untraced |
| Uploads abort each other at 1 GiB | [Fixed](upload-memory.md#uploads-aborted-each-other-on-a-full-node) |
| Small uploads cost a holder much memory; file names escape etcd's budget | [Partly fixed; fixed](bug-small-uploads-cost-much.md) |
| SRT has no rate limit | [Fixed](bug-program-tables-occupy-ingress.md) |
| A steep climb near the limit of CPU time drops admitted viewers | Not reached |

## Ingress and media

| Symptom | Status |
|---|---|
| An ingress spins, crashes, is kept busy, or leaks connections | Fixed: [1](bug-ingress-spins-after-interruption.md), [2](bug-probe-replay-exhausts-memory.md), [3](bug-program-tables-occupy-ingress.md), [4](bug-rejected-encoders-leak-connections.md) |
| Valid audio, parameter sets or PES packets destroy the video | Fixed: [1](bug-audio-destroys-video.md), [2](bug-parameter-sets-are-dropped.md), [3](bug-pes-packet-is-not-a-picture.md) |
| Tracks with different clocks, pauses or starts lose frames | [Fixed](bug-track-clocks-destroy-media.md), [except](ingress-media-model.md#still-open) for video that is over 10 s late |
| The only encoder counts as another; an SRT timeout ends the broadcast; two ingresses share a port; the bitrate limit is logged as an outage | Fixed: [1](bug-ingress-replaces-own-broadcast.md), [2](bug-srt-timeout-ends-broadcast.md), [3](bug-second-ingress-shares-srt-port.md), [4](bug-bitrate-limit-logged-as-outage.md) |
| A parser's panic would end both holders | [Fixed](bug-program-tables-occupy-ingress.md) |
| The manual's SRT command loses its last 0.3 s | Fixed: it has `linger` |
| `bitlark publish` misses a loss of a multiple of 16 packets | Not reached |
| SRT's key is in clear text; a pause of the audio stops players; SRT carries only two tracks | The pause is open. The others were not reached, and the manual states them |
| A second encoder replaces the active one in a failover; SRT's connect timeout fails in one | The replacement was tried and is open: a protection of 6 s delays a reconnect from 3.4 to 8.4 s. The timeout was not reached. The reconnect after that timeout is [fixed](bug-exited-srt-caller-holds-stream.md) |
| VLC opened no broadcast; a waiting part keeps a dead broadcast busy for 6 s | VLC is refuted: with `access=rtmp`, and `access=avio` over RTMP and SRT, a file of 10 s gave five segments. Debian's VLC has no module for `access=srt`, and fails before it connects. The part was not reached |

## Renditions and parts

| Symptom | Status |
|---|---|
| Endless 204s, or a false 404, 409 or 410, from outdated state | [Fixed](bug-final-answers-without-evidence.md) |
| A running broadcast is ended, offline, refused or unprotected in one rendition; segments beside a gap are withheld | [Fixed](bug-rendition-taken-for-broadcast.md) |
| HLS has no marker for one rendition's loss | [Fixed](bug-hls-hides-loss-of-one-rendition.md), but it now lists [a saved segment as a gap](bug-variants-differ-in-discontinuity-sequence.md) |
| HLS is invalid beside a gap; a rendition report leads to 400; `PART-TARGET` falls after a redirect | [Fixed](bug-hls-hides-loss-of-one-rendition.md) |
| Dropped video raises `PART-TARGET` | [Fixed with audio](bug-dropped-video-raises-part-target.md), and not reached without |
| A drain closes viewers of parts | [Fixed](bug-parts-overtake-their-predecessor.md) |
| A segment is spliced from two renditions; the largest `after` or index wraps | [Fixed](bug-spliced-renditions.md) |
| The Go viewer exits without its rendition; `OnPart` runs between calls, or has another discontinuity | [Fixed](bug-go-viewer-renditions-and-parts.md) |
| A viewer gets a higher rendition than it asks for | [Fixed](bug-higher-rendition-than-requested.md), in virtual time only |
| A listing calls a rendition without a whole segment offline | [Fixed](bug-final-answers-without-evidence.md) |
| A fast, distant viewer of parts gets `slow-link` | [Partly fixed](fault-runs-with-parts.md): one cause, and the run was not repeated |
| hls.js stops at a broadcast with only audio | [The player's fault](faults-of-stock-players.md). Its other three stops were not reached |
| A restart of both holders abandons the open segment, and a forced failover the part in flight | The restart is open: the parts stay fetchable, as promised, but no clip or recording has them. The failover was not reached |
| Viewers of parts are cut off after an owner's crash; a playlist's start moves back; a waiting viewer reports false timeouts | The timeouts are [reproduced](bug-first-join-reports-timeouts.md). The rest was not reached |
| Endless 204s after 32 quick restarts; withheld segments beside a silent rendition | Not repeated. The first two rows may cover them |

## Uploads, numbers and the operator's tools

| Symptom | Status |
|---|---|
| A drain beside a faulty disk stops all broadcasts; a stalled disk accepts epochs | [Fixed](bug-drain-beside-disk-fault.md) |
| A script deletes a default route; a rolling restart continues after a bad batch; a restore awaits a wrong backup's servers | Fixed: [1](bug-initial-window-replaces-route.md), [2](bug-rolling-restart-forgets-servers.md), [3](bug-restore-awaited-the-servers-of-a-wrong-backup.md) |
| A full external etcd raises no alert; variables with digits are ignored | Fixed: [1](bug-full-external-etcd-and-plain-log-lines.md), [2](bug-variables-with-digits.md) |
| A stop or a restore loses ffmpeg's files | [Fixed](bug-uploads-lost-at-a-stop-or-restore.md) |
| Variants, or names outside UTF-8, are discarded | [Fixed](bug-ffmpeg-variants-were-discarded.md), [except](bug-ffmpeg-file-names.md#what-remains) for some names with `vod` |
| A run that starts in an etcd outage loses files or variants, or gets a false 429 | [Fixed](bug-ffmpeg-files-lost-in-an-etcd-outage.md) for 2 minutes, [also with `vod`](bug-first-files-out-of-order.md) |
| A slow etcd starts no broadcast | [Fixed](bug-slow-etcd-started-no-broadcast.md) |
| Wrong keys displace an `init.mp4`; a file over 2 s after its successor is lost | [Not reached](bug-ffmpeg-files-lost-in-an-etcd-outage.md#still-open) |
| With `-http_persistent 1`, a first file gets 202 before its save | Open |
| A successor waits 2 to 13 s for a lost, blocked or refused file | [Partly fixed](bug-ffmpeg-waits-for-refused-files.md): for a refused file, at the server that got the refusal |
| A proxy hides the start of an external etcd, and numbers are reused | [Fixed](bug-external-etcd-behind-a-proxy.md), [except](numbers-after-a-cold-start.md#what-remains) for the number that was open. Three fixes and a proof of that case failed |
| A wrong clock at a cold start reuses numbers | [Partly fixed](numbers-after-a-cold-start.md#what-remains): a holder's clock no longer matters. It is proved unavoidable only if every clock is behind, and no second check of that proof is recorded |
| A member that has missed a compaction makes numbers jump | [Fixed](bug-cold-start-after-compaction.md) |
| Duplicates of both holders give two owners without a voter | [Fixed](bug-duplicates-without-a-voter.md) from three servers on, in the simulation only |
| Holders that are cloned with their memory give two owners | Not reached. The fault model names it, without a proof of its own |
| A stream forgets a broadcast's ID after 256 | Open. [The proof](bug-ended-broadcast-revived.md#the-limit-of-256) holds only for arbitrary IDs |
| A late file of another variant is saved as the first's | Not reached |
| The scrub gets a tenth of the disk; a copy without etcd has no rate | [Fixed](interim-copies.md), in virtual time only. A log that takes over 60 s to read remains a limit |
| Segments have one copy for over 60 s under overlapping faults | [Fixed](bug-interim-copy-never-repaired.md#the-same-for-a-former-holder) in the simulation. The run was not repeated |
| A drain waits for a removed holder; a backup takes quadratic time | Fixed: [1](bug-drain-waits-for-a-removed-holder.md), [2](bug-quadratic-key-listing.md) |
| A restore loses first keys, the event feed and raids | [Fixed](bug-restore-lost-a-first-key-in-use.md) for keys in use, and open for unused ones. The loss of the feed and the raids is intended and documented |
| A delivered, unacknowledged segment is lost after three failures; a repair on a very long path is late | Not reached |
| A broadcast stops in an outage during a swap, when its numbers run out, at a restart or a disk's loss in a fence, or if it only repeats a 503 | Not reached |
| Split votes delay failovers; a failover takes 6 s between distant regions | Not reached |
| Single runs had 30 s of `broadcast-interrupted`, no acknowledgement, or `no-capacity` on an idle fleet | [Not reached](bug-untraced-observations.md) |

## Access and the site's API

| Symptom | Status |
|---|---|
| One disk confirms a takedown; a late call makes a stream public | Fixed: [1](bug-takedown-on-one-disk.md), [2](bug-late-call-makes-stream-public.md) |
| A removed playback secret is accepted; a key is logged | Fixed: [1](bug-removed-playback-secret.md), [2](bug-key-logged-as-name.md) |
| A node without etcd refuses a public stream or sends a canceled raid; a redirect has an expired signature | [Fixed](bug-answers-without-a-lease.md) |
| A complete listing lacks segments; one holder lists nothing | [Fixed](bug-final-answers-without-evidence.md) |
| The recorder omits segments, and exits with 0 | Fixed: [1](bug-recorder-omits-segments.md), [2](bug-recorder-exit-status.md). A recent clip that lacks a broadcast after its takedown is open |
| Usage counts twice, or undercounts without a flag | [Fixed](bug-usage-is-wrong.md) |
| Events are omitted or outdated | [Fixed](bug-events-omitted-or-late.md) |
| A stream that becomes private interrupts its recorder | The manual now says that it needs the playback secret |
| A viewer that moves while its broadcaster is silent is not counted | [Open](bug-usage-is-wrong.md) |
| Webhooks resume after 12.7 s, for a bound of 12 | Not reached |

## Viewers and players

| Symptom | Status |
|---|---|
| The watch page shows false states, stays at "Buffering", or starts late | [Fixed](bug-watch-page-shows-false-states.md). HLS joins at a server without a proof were not repeated |
| The dashboard's figures mislead | [Fixed](bug-dashboard-figures-mislead.md) |
| A Go viewer that reads at 95% of the bitrate is late | [Fixed](leads-of-61c0118.md) |
| A viewer is moved into a partition; a body is reset while both holders are down; a leave gets 503 | Fixed in virtual time: [1](bug-move-into-a-partition.md), [2](bug-body-begun-on-an-old-proof.md), [3](bug-leave-at-a-starting-node.md) |
| New viewers take the slots of a server that nobody remembers | [Fixed](bug-restart-gives-slots-to-new-viewers.md#a-server-that-nobody-remembers) |
| HLS players of a full server are late after a stall | [Partly fixed](bug-players-late-after-a-backlog.md): only if other servers have room |
| On busy cores, resumes and restarts are late or drop viewers | [Tried and failed](resumes-on-busy-cores.md#after-the-reserve-for-broadcasts) at 60 to 70% CPU use. [The standard workloads](../docs/performance.md#failure-at-peak) are better in three runs each: no violation, a resume p99 of 3.6 to 3.7 s instead of 4.1 to 4.8, and 9 to 20% of joins refused after a restart instead of 27 to 36% |
| One side of a complete partition admits new viewers while the other refuses displaced ones | [Proved unavoidable](bug-admission-hold-in-partition.md) if the viewer reaches only one side. A second reading has checked that |
| Late deliveries after a pause of the owner; outranked viewers; 503 for an HLS segment | [Not reproduced](leads-on-a-full-cluster.md) in four runs |
| The loss of only a region's outgoing packets is not detected | [Refuted](raids-in-a-partition.md) on real TCP |
| A server that survives all of its peers redirects to dead ones | Reproduced, and kept as [a trade-off](raids-in-a-partition.md#what-it-costs) |
| Players stop or pause at a jump of the numbers | [Fixed](bug-players-stop-at-a-jump.md), except for Shaka Player with parts |
| video.js freezes with parts, GStreamer with fMP4, and Chromium at a gap | [The players' faults](faults-of-stock-players.md) |
| Stock players stop or wait when their server crashes, hangs or exits | Not reached |
| The six known issues of slow links and pauses | Not reached. A fix for [a paused Go viewer](bug-paused-viewer-reports-a-slow-link.md) was undone |
| Single runs had a redirect back to its server, outranked viewers, a directory node without servers, a false 404, or late responses after a power failure | [Not reached](bug-untraced-observations.md) |
| Raids refuse 17% of their joins while a nearly full region is killed | Not reached |

## Documents and tests

| Subject | Status |
|---|---|
| Fourteen contradictions between documents | [Fixed](bug-documents-contradict-product.md#at-03ac1ae5) |
| Changes of tests that only their authors had checked; deleted tests without a successor | [Checked and restored](fourth-review-of-changed-tests.md), except for two changes of reproduction scripts and a discarded workload |
| Two tests of a restore each got 200 for 201 once | Not reached |
| The test of takeover storms fails 4 of 400 seeds | [Refuted as a storm](save-overload.md#the-takeover-storm-test): its limit is a quantile |
| The test of the packet queue cannot tell a slow recovery from none | [Fixed](bug-viewer-retries.md). It is still a model, like those of busy cores |
| Missed speed targets | Tried and failed for [HAProxy, nginx and parts](cost-of-real-bytes.md), [memory](cost-of-a-delivery.md) and [connections](cost-of-the-fleet.md). The others were not reached |
