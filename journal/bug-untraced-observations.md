# Faults that were seen and never traced

**Found by** the project's own lab runs, before 074a7c2.

| Seen | Where it is recorded | State |
|---|---|---|
| A small raid loses a replica while it grows | [`hosting-rule.md`](hosting-rule.md) | [Traced and fixed](bug-small-raid-loses-replica.md) |
| An HLS viewer got 404 after a CPU shortage | [`cpu-queue.md`](cpu-queue.md) | Not reproduced. Three runs of `raid-after-shortage` (scale 0.001, seeds 1 to 3, half HLS viewers, three cores) had no 404 in 431,595 viewer exchanges. Nor had 6,252 HLS requests under 46 pauses of nodes |
| Drops in dense and random fault runs; failovers of 5 to 7 s | [`fault-runs.md`](fault-runs.md) | Three runs at scale 0.01 on three cores. `dense` had no drop, one resume that was 15 ms late after a redirect, and failovers of up to 3.9 s. `random` seed 24 had no violation and 2.8 s. Seed 23 had 3.0 s, and one drop 2 s after a partition: by their counters, two servers had forwarded the viewer to each other. 35c2c74 breaks such cycles. With it, seed 23 had no such refusal and 3.1 s, but 256 other violations, whose samples follow a region's cut. That run is invalid, with a load generator 1 s late |
| `stale-replica` outside a cut region that had etcd's leader | [`etcd-access.md`](etcd-access.md) | Traced, in 1 of 12 cuts. The two other members split their votes five times, so the election took 5.3 s and the takeovers over 6. Each stream with a holder in the cut region was stale meanwhile, which the promises excuse. [Different election timeouts for the members](bug-etcd-split-votes.md) make that rarer between distant members, but slow elections between near ones, and are not merged |
| Takeovers without a failure, at 1,000 streams | [`ingest-throughput.md`](ingest-throughput.md) | Not reproduced at a lower bitrate. Three runs of `BenchmarkIngestLoad/streams=1000` at 936a3e8, on four cores and tmpfs, had no takeover, with a p99 of 1.8, 1.8 and 0.1 s. Their segments had 400 kB instead of 1.5 MB, which would need 45 GB |
| Joins refused beside free capacity, after a cut or a server's return | [`region-evacuation.md`](region-evacuation.md), [`late-reports.md`](late-reports.md) | After a return: not reproduced. In 15 runs on six full servers, the viewer count was within 2% of its limit 7 s after the restart. After a cut: up to 13 s of refusals in `random` seed 23, and 112 refusals in 12 other cuts. Evacuated viewers had filled the other regions, and displaced ones were refused. We infer that their admission holds kept joins from the emptied region, as they must; the holds were not logged |

## Leads from the tests of the bug fixes

Independent, model-run tests saw these after 074a7c2, and did not reproduce or trace them. Suspected wrong answers are first.

| Seen | Conditions |
|---|---|
| Two fMP4 files that had got 409 were saved 8 s later in the next run, with the wrong section and no marker. A second forwarded copy is suspected | Once, at 0514afc, on saturated cores. Not seen again on real processes. A forwarded copy now [keeps the time of its first arrival](bug-ffmpeg-runs.md), and `TestForwardedCopiesKeepTheirTimeAcrossAPause` shows the suspected sequence: without that time, two fragments get the next run's section |
| Six ffmpeg streams of one directory node saved nothing for 35 s after its pause of 35 s, and nothing was logged | 1 of 7 such pauses at 0514afc; 0 of 2 at 074a7c2. Not reproduced in 4 pauses at 9a9aa73 and 12 at 0ea1930, with six streams each. At 9a9aa73 the backlog overflowed a queue of 24 files and took over 5 s to save. [It now holds 48](bug-ffmpeg-runs.md) |
| An abandoned broadcast stayed live beyond 95 s | [Traced and fixed](bug-idle-broadcast-stays-live.md#after-a-failover) for a failover, and [for a restore or a restart of both holders](bug-idle-broadcast-stays-live.md#after-a-restart-of-both-holders) |
| Saves took 1.0 to 1.7 s during drains, and just after etcd lost its majority | Five runs; 074a7c2 had none in the one that was compared. Reproduced only on a busy machine: [see below](#slow-saves) |
| A holder that was cut off served one segment 8.1 s after a takedown | Once, in seed 1505 at 168e9e4. [Reproduced and fixed](bug-cut-off-servers-serve-takedown.md) |
| Abandoned broadcasts stayed live beyond 90 s | Six runs with faults at 168e9e4 and 93e177f, which were not kept. [Two causes are fixed](bug-idle-broadcast-stays-live.md#after-a-restart-of-both-holders) |
| A killed, unnamed ffmpeg run lost its last one or two files across a pause of all directory nodes | Twice, at 686ea40 and ee271c1. [Reproduced and fixed](bug-ffmpeg-directory-pause.md) |
| A lower run name interrupts a running higher one whose files last 6 to 10 s | Seen after 65473fe. [Traced and fixed](bug-ffmpeg-two-encoders.md#with-names) |
| The black-box check reported `overload/expired-token-outranked` after `wipe-etcd-in-restart` | 1 of 3 runs, and also at 9a9aa73. [Reproduced and fixed](bug-token-loses-rank-at-restore.md) |
| Two of 50 concurrent key calls without a version, for one stream, got 503 | Once; none at 074a7c2 |
| A new stream got no acknowledgement for 30 s | Once, among 1,100 streams on shared cores; not in two further runs. Nor at 5539038: the slowest of 6,000 new streams took 0.5 s, on four servers that shared four cores with other tests |
| A drained server with a stalled disk had not exited 6 s after SIGTERM | Once. [Reproduced and fixed](bug-stalled-disk-blocks-exit.md) |
| Servers took about 5 s to restart after a restore | Not reproduced. In three runs on three hosts, all 18 nodes served again within 1.4 s of the command's exit |
| While a restore awaits a stream's holders, the list answers 200 without that stream | [Reproduced and fixed](bug-stream-list-incomplete-after-restore.md) |
| `bitlark remove` releases an awaited server that has not registered, without a check that it has stopped | [Reproduced and fixed](bug-removal-of-running-awaited-server.md) |
| A metadata node exited with 1 after SIGTERM | Once. [Reproduced and fixed](bug-metadata-exit-status.md) |
| Five running broadcasts got `broadcast-interrupted` for 30 s, although all servers ran | Once in 49 runs, after a cut, a power failure and one empty disk |
| Unnamed ffmpeg runs lost files and got wrong sections while saves took 7 to 40 s | Five overloaded runs, four with pauses, at 0ee05e0 and later. Not repeated on idle cores |
| A viewer's 410 and `EXT-X-ENDLIST` do not wait until both holders have stored the end | By reading, at 8cc9ea1. The tag now [comes at least 5 s after the end](bug-endlist-at-restart.md), and holders write their state every 0.5 s. The 410 does not wait, and [is no wrong answer](playlist-as-a-function.md#two-leads) |
| A join got 204 three seconds after the broadcast's end; four late HLS joiners got raid headers | Two runs with faults at 0ee05e0. The 204 is [reproduced and fixed](playlist-as-a-function.md#two-leads) |
| Viewers skipped a fresh backlog, with a marker, while a region was down; 16 deliveries to stock viewers were late | Runs with overlapping faults at 0ee05e0 |
| Writes to etcd resumed after 4.4 to 6.6 s when one member paused while another started | 3 of 8 trials at 0ee05e0, without a control |
| Paused nodes caused chains of 6 to 8 redirects | Random operator actions at 0ee05e0 and 6c5f43a. The nine that were traced ended in 503 |
| A rewound watch page stayed at "Buffering" after the end; another stood still for 15 s after its network returned | Once in 84 pages; in both runs of one test |
| An unnamed fast ffmpeg run was saved before the named one that preceded it | Once in 983 files, at c0ef4fe |
| After an upgrade of a stopped cluster that had also lost etcd, the next broadcast got 12 times 409 `stream-busy` | Traced in 2 of 2 runs. 074a7c2 stores an acknowledged end up to 500 ms late, so a kill in that time leaves a live record for the restore. It did not show after SIGTERM, or with d28f9c4 alone |
| A drain failed, and 14 fetches got no answer | One run at c0ef4fe, on saturated cores |
| 10 of 18 resumes of a taken-down stream at drained servers got `no-capacity` instead of 410 | One run at d172aec, with a round trip of 200 ms. [Reproduced with a paused directory node](bug-refusal-hides-takedown.md), where 503 is the only safe answer |
| A damaged copy counts as a copy until it is read | By reading, at c0ef4fe. [Reproduced, and fixed unless the log is large](bug-damaged-copy-counts.md) |
| A holder's incomplete listing during a repair could lower a target duration (`addListing`) | [Reproduced; the attempted fix failed](bug-target-duration-falls.md#after-an-incomplete-listing) |
| A drain is accepted while the other host's only remaining server is down, and may then block new broadcasts | By reading, at c0ef4fe. [Reproduced and fixed](bug-drain-guards.md#the-guard-ignored-hosts) |
| A first upload that got 401 seems to have left an empty live broadcast. After a restart, joins got the ended broadcast's last segment | Once, in seed 43111 at d28f9c4. [Reproduced and fixed](bug-refused-upload-starts-broadcast.md) |
| Health said `live: false` with a save that was 0.6 s old | Once, just after a partition, in seed 4313 at d28f9c4. [Reproduced and fixed](bug-health-calls-live-stream-offline.md) |
| Abandoned broadcasts stayed live beyond 95 s | Three runs with faults at d28f9c4. Probably the known issue |
| A backup that is made while a restore awaits servers lacks the keys that only their disks have | [Reproduced and fixed](bug-keys-wrong-after-late-start.md#a-backup-during-the-wait) |
| A node that stalls for over 2 s in a fence [misses the restore with its keys](bug-restore-cuts-off-key-write-back.md). That a server with an empty disk served a missed takedown in a fence is [fixed](bug-missed-takedown-after-etcd-loss.md#a-majority-was-not-sufficient) | By reading, at f640765. The stall is reproduced and fixed too |
| 19 of about 37,000 reloads took 2.5 to 3.0 s, above the watch page's timeout. The 15 that were traced included a redirect | Five runs with faults at 12338f5 |
| Seven playlists lost `EXT-X-ENDLIST`, although the holders never restarted together. The six that were traced followed a move | The same runs. [One cause is reproduced and fixed](bug-endlist-withdrawn.md#at-another-server). Two further runs of that workload before the fix, and two after it, lost no tag |
| Two new, empty servers completed the majority of a holder that had missed a takedown | Once, after 0abbdba. [Fixed](bug-missed-takedown-after-etcd-loss.md#a-majority-was-not-sufficient): no majority ends the wait |
| A restore may start while a server still lists a large table of takedowns, because that causes no write | By reading, at f640765. Not reproduced in one run with 30,000 takedowns, an old copy of etcd and a round trip of 200 ms: etcd got all five later takedowns |
| With 600 concurrent callers, takedowns almost stopped after about 16,700, and one failed for 60 s | Once at f640765, on busy cores. One repetition did not stall: 30,000 took about a minute, at a rate that fell from 860 to 440 per second. 997 calls got 503, and the slowest takedown needed 18.6 s with its repetitions. By reading, `ApplyTakedowns` and each write of `takedowns.json` copy the whole table |
| 18 answers were late in partitions. Those that were read were refusals after 6.0 to 6.5 s | Seeds 4706 and 4709 at f640765. An error of the checker, which ignored redirects. In the two that were traced, the viewer's server redirected it within the 6 s, and the answer followed about 2 s later. With redirects counted, as the promise does, both records have no such violation, and no redirect that led back or took over 6 s |
| A drain does not hand over `replaced-keys.json` | [Reproduced, and fixed for new servers](bug-replaced-servers-lose-revocations.md) |
| After silently dropped connections, a directory node reached no server for 12 to 15 s, and a list omitted a broadcast that was 1.6 s old | Seed 4811 at 557202e |
| A redirect led back to its server | Once, in seed 4806 at 557202e |
| New viewers were admitted while admitted ones got `stale-replica`, after a holder's restart in a fence | Once at 557202e |
| A server that has a lease but is unreachable can keep another `recovering`; SIGTERM counts recovering servers as remaining | By reading, at 95dc4c0 |
| `TestOverloadStartsNoTakeoverStorm` failed with 4 of 400 seeds. CI's 20 pass | Before c95e84a. [Traced: no feedback](save-overload.md#the-takeover-storm-test) |
| For up to 3.8 s after a partition, the list had the last known streams, without a live one and without a mark | 4 of 10 partitions at 8c6f5ed. `listStreams` ignored a failed wait for etcd. [Reproduced and fixed](bug-admin-reads-in-a-partition.md) |
| 24 of 720 entry lists of a full fleet named one region | Without faults, at 8c6f5ed. [Reproduced and fixed](leads-of-61c0118.md) |
| While a region was cut off, the status took up to 4.6 s and the list 3.2 s | At 61c0118. [Reproduced and fixed](bug-admin-reads-in-a-partition.md#timeouts-added-up) |
| Eight joins, 0.8 s apart, made four or five replicas | 3 of 4 runs at 61c0118. [Reproduced, and intended](leads-of-61c0118.md) |
| A Go viewer that read at 95% of the bitrate got segments after 6.25 s | At 61c0118, on a fast link. [Reproduced and fixed](leads-of-61c0118.md) for a transport that delays reads |
| An HLS viewer got segments after 6.2 to 6.4 s, for 50 s after a pause of the owner | A full fleet at 61c0118. [Reproduced, and open](leads-of-61c0118.md) |
| A nearly idle fleet answered `no-capacity` just after a restore; some uploads got 503 after 6.5 s | Seed 5602, and others, at 8c6f5ed |
| A recovering server refuses other servers' reads, which may delay a repair | By reading, at 8c6f5ed |
| Three joins got `stale-replica` while all directory nodes were paused | [Traced and fixed](bug-replica-start-and-copy-limits.md) |

Two more were traced. A joining metadata node that [ignored SIGTERM](bug-etcd-remedies-fail.md) is fixed. A restart of one server during a fence had stopped four of six broadcasts. In runs with 3, 4 and 6 servers and
12 broadcasts each, exactly the 23 broadcasts of which that server was a holder stopped, and the other 13 paused for at most 0.6 s. A restarted holder needs a new epoch, which a fence must refuse; the manual now says so.

Three leads from reading the code were reproduced and fixed: [unrepaired copies from before a restore](bug-copies-outside-restored-record.md), [a final mark that outlasted its fence](bug-outdated-record-after-restore.md#the-mark-outlasted-its-fence)
and [an outdated record of an ffmpeg run](bug-ffmpeg-record-after-restore.md). That nginx keeps trying an unreachable directory node is a [measured cost](bug-nginx-excludes-running-nodes.md).

## Slow saves

Nine servers in three regions saved 18 streams of 1 s segments. Seven servers got SIGTERM in turn, or two of three etcd members were stopped four times.

| Fault | Round trip between regions | Runs | Slowest save after the first fault |
|---|---|---|---|
| Drains | None | 1 | Under 0.4 s |
| Drains, with three clusters on four cores and a delay line in Python | 80 ms | 2 | 2.0 and 1.95 s |
| Drains, one cluster, at 936a3e8 | 80 ms | 3 | 0.76, 0.74 and 0.76 s |
| The same at 074a7c2, alternating | 80 ms | 3 | 1.00, 0.83 and 0.95 s |
| Loss of etcd's majority | None, and 80 ms | 2 | Under 0.4 s |

A run with viewers, two drains and nine faults of etcd and directory nodes had no save of over 1 s in a running broadcast either. So no regression was found. A disk whose syncs take 4.8 s was
[fixed earlier](bug-stalled-disk-and-slow-backup.md).

## More offline answers in the lab's warm-up

In `raid-click` at scale 0.02, viewers got 323 to 616 answers `stream-offline` at 0926d27, and 1 or 2 at 074a7c2. We suspected false answers, or slower first saves. Both guesses were wrong.
A load generator that logged each key, first acknowledgement and offline answer ran three times for each commit, alternately:

| Commit | Median call for a key, s | Median first save, s | Offline answers | Of those, after the stream's first acknowledgement |
|---|---|---|---|---|
| 074a7c2 | 0.29, 0.28, 0.26 | 1.58, 1.54, 1.53 | 3, 2, 1 | 0 |
| 20720f9 | 1.63, 1.61, 1.55 | 1.41, 1.37, 1.42 | 382, 446, 289 | 0 |

Keys take longer, so the lab's first viewers arrive before their broadcasts have started. The four keys that were created after the warm-up took 0.5 to 1.7 s instead of 0.2 to 0.3 s.
The fixes of [late admin calls](bug-late-writes.md) and [revoked keys](bug-revoked-key-saves.md) add round trips to such a call; their shares were not measured.

## The cost measurement on an oversubscribed host

A first series of that measurement compared 074a7c2 with 557202e, while the virtual cores waited 39 to 1,585 s for the host in each run.
Four of its six runs were invalid, with a late load generator: 074a7c2 had 5,961 and 48,223 violations, and 557202e had 12,732 and none. The valid pair had a raid join p99 of 252 and 637 ms, and an upload p99 of 196 and 219 ms.

## The last records of requests

| Build | Seeds | Size | Faults |
|---|---|---|---|
| 9a9aa73 | 1001 to 1011, 480 s each | 765,123 exchanges | 257: kills, pauses, partitions, drains, lost and old disks, both holders, regions, restores |
| 168e9e4 and 93e177f | 1501 to 1505, 1507, 1508 | 29,076 segments | 132: the same kinds, and two upgrades from 074a7c2 with its backups |
| 6c1ed82 | 2401 to 2404, 420 s each | 436,030 exchanges | 131 |
| 0ee05e0 | 3001 to 3007 and 3011 to 3013, 200 to 400 s each | 802,592 exchanges | 142, with 11 restores |
| 8cc9ea1 | 3501 to 3505, 400 s each | 567,235 exchanges | 96, with restarts of the whole cluster, one-way cuts and the loss of etcd's majority |
| 9d7e35a | 3511 and 3512, 300 s each | 161,391 exchanges | 24, and two upgrades from 074a7c2 |
| c0ef4fe | 3701 to 3703, 3711 to 3714, and three each from 3721, 3741, 3751 and 3761, 400 to 480 s each | 1,549,986 exchanges | 430, with power losses, slow and full disks, and two upgrades from 074a7c2. From 3711 on with HTTPS, private streams and ffmpeg |
| d28f9c4 | 4301 to 4316, 43011, 43031, 43051, 43061, 43101, 43111 and 43151, 400 s each | 2.75 million exchanges | 439, with 44 restores |
| f640765 | 4701 to 4711, 160 to 340 s each | 1.0 million exchanges | 152, and five upgrades from 074a7c2 |
| 557202e | 4801 to 4812, 360 s each | 70,753 segments | 176 |
| 8c6f5ed | 5601 to 5609, 360 s each, and 5641 to 5643, 120 s each | 1,082,431 exchanges | 131, with 21 restores |

No record had a conflict or a second number. Only ffmpeg's unnamed runs had disorder or a missing marker, in seeds 3723 and 3741; both causes are fixed. Seed 1007 led to a [loss of segments](bug-late-repair-on-full-fleet.md#a-pause-of-the-new-backup-began-the-repair-again) that is fixed.
Its 327 unanswered fetches on links of 2 Mbit/s were not traced. Lateness and refusals during faults were attributed by rules or sampled, and the cores were saturated during parts of seeds 3001 to 3003, 3501 to 3503 and 3711 to 3714.
At 8c6f5ed, on cores that were up to 96% busy, 369 uploads were dropped, 457 fetches timed out after 20 s, and 61 deliveries or refusals were late, mostly in runs with restores. 49 of those timeouts had no later 200 before the segment expired.
These were only sampled, and it was not shown that the promises excuse each.
The checker at c0ef4fe covers about four fifths of the promises, many only in part; the others cover fewer. It omits scale, most of placement, several rules of admission, the browser players and the three-host deployment.

## Since parts and shared standbys

| Seen | Record |
|---|---|
| 1 to 4 dropped viewers in each run of `partition-server`, with and without parts, and at `d59bba97` | [The runs](independent-test-of-parts.md#the-partition-with-and-without-parts-on-enough-cores). [Traced and fixed](failure-traces.md) |
| 3 and 24 of 585 joins refused after the loss of a region, where the simulator refuses none | [Standbys](shared-standbys.md). [Traced and fixed](failure-traces.md) |
| Later first saves, and 2 dropped uploads, after a restart of all nodes | [Recovery](recovery-order.md). [Traced, and narrowed](failure-traces.md) |
| On an overloaded host, `TestRestoreBeforeAnyServerRunsKeepsNumbers` and `TestKeyInUseOutlastsARestoreDuringAPauseOfAllNodes` each got 200 for an upload that expects 201 | Once each. A retry after a 503 whose save had succeeded would explain it |
| With `--parts` on three servers, `faults/renditions.yaml` has saves of over 2 s for 25 s after its second kill, and about 30 dropped uploads | Three of three runs. [Traced and fixed](save-connections.md) |
| After a new broadcast: the default rendition instead of a lower one, four times with a server down; hls.js stopped for 18 s, once. A rewound watch page stalled for 70 s, once | [The independent test](independent-test-of-renditions-and-site-api.md) |
| `slow-link` for a fast viewer of parts just after its move, with regions 300 ms apart | [Once, on shared cores](fault-runs-with-parts.md#the-lab) |
| A leave got 503 at a starting server; a body on a link of twice the bitrate was reset while both holders were down; an admitted viewer was redirected into a region that had just been cut off, and then refused | Once each. [The final independent check](independent-check-of-ingress-and-access.md#each-violation) |
| One SRT connection of 500 closed in a benchmark on an oversubscribed host | Once in three runs |

## The reproductions

All 146 cases of the bugs that were known at 074a7c2 pass at 8c6f5ed, and the ten that race pass five times at ee271c1. Their harnesses now run `bitlark etcd init`, and five cases are adapted:

| Case | Change | Why |
|---|---|---|
| A failed sync counts as a copy | It tracks lost bytes | It matched exact write ranges |
| A drain ignores an unresolved range | It waits 5 s after adding servers | A jump needs voters |
| A drain omits segments from before a restore | It removes both holders first | A restore waits for former servers |
| The observers' table is full | 1,100 streams start 60 broadcasts each | A stream's starts are limited |
| A copied token of a dead server | It takes the lowest of four counts of slots, within a slot's idle time. All four are 2 at 074a7c2 | One count often included the reservation of a planned move |

## The default rendition after a new broadcast

By reading only: `followRendition` serves the slot's rendition, under its right name, if the server cannot acquire the requested one in time. A viewer's slot has the default after a broadcast that lacked its name,
and a dead server can delay the new copy. The alternative is 503, so the behavior stays, and the manual now states it. It was not reproduced. The stops of hls.js and of the rewound page remain untraced.

## HLS players after a partition

One invalid run of [`partition-region`](raids-in-a-partition.md#the-partition-workloads-uncut) on a full fleet had five drops and one playlist that went back. Only the clients' last exchanges were kept, and no earlier commit was run at this load.

| Time | Observation | Suspicion |
|---|---|---|
| 2.6 s after the partition ended | A player that returns to its first server for each reload had number 54 from another region. The first server then answered itself, with a playlist that ended at 53 | It had missed the notice that the slot had moved, and its replica had a valid proof but lacked the newest segment |
| 12 s after it | A blocking reload went from its server to another and back, and the player's 3 s ended | A planned move and an outdated forward crossed |
| 3 s into it | A reload outside the partition had no answer in 3 s | The host lacked CPU time, as the load generator did |

`TestPlayerThatReturnsAfterAPartitionGetsNoOlderPlaylist` reproduced the first as suspected. After a server has redirected a player as stale, its next response for that slot now needs the answer to a query
for the newest number. [Two later runs](raids-in-a-partition.md#the-drops-and-slow-joins-of-partition-region) found another cause of the second, which is fixed. The third did not recur on enough cores.
