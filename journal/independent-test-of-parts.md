# An independent test of parts and their crossings

The changes since `d59bba97` were tested on real processes, independently of their authors. All figures are measured, on a shared host.

## Promises checked

| Source | Promise |
|---|---|
| Saved | Each acknowledged part and segment stays fetchable for its window, also if its segment is abandoned |
| One content | All acknowledgements, streamed bytes, fetches and HLS files of a number agree. An upload has one number, and a changed repeat is refused |
| Order | Numbers and offsets rise. Each gap, and each lost upload, is marked in the live endpoint, in `OnPart` and in both HLS playlists |
| Freshness | A join's first body is the newest within its `max_stale`. Only the lab and the black-box check judged the 6 s bound |
| Overload, isolation | Only through the lab and the black-box check |
| Access | No byte after a takedown, without a signature or after its expiry. No save with a replaced key |

## Runs

**Random faults.** 11 runs of 60 to 150 s, on six servers with four streams. Two had the Go publisher. Two had one that repeats, changes and omits parts, mixes in whole uploads and leaves inside a segment.
Each stream had Go viewers with and without `OnPart`, a `parts=1` viewer without `offset`, both kinds of HLS player, joins with three values of `max_stale`, and window fetches.
In two runs the Go clients also lost acknowledgements, got broken and stalled bodies, and had uploads delivered up to 8 s late. The driver is not in the repository.

| | Count |
|---|---|
| Faults of one holder: kill, pause, SIGTERM, wiped disk | 14, 12, 8, 3 |
| Of both: restart, in turn, jump, pause | 12, 13, 11, 7 |
| Failing writes, etcd outage, restart of all nodes, restore, `rolling-restart` with wiped disks | 10, 9, 12, 15, 2 |
| Acknowledgements, deliveries, joins | 18,814, 26,218, 29,615 |
| Window fetches, playlists, HLS files | 126,747, 51,321, 28,738 |
| Violations | 1, the first find below |

After the fixes, two more runs with 20 faults had no violation.

**Single scenarios,** inside an open segment: a takedown, a key's replacement, an expiring signature, an end, a raid, a publisher that vanishes, ffmpeg's files, and malformed parts.
Also parts on the stored data of the three releases; the expiry of segments that were open for 45 to 105 s; an interim copy followed by a takedown and a restore; and access checks at the priority listener.

| Other run | Result |
|---|---|
| `blackbox local --parts`, seed 4118, seven scenarios, on 2 busy cores | 99,158 exchanges. 114 violations of time bounds, with timers up to 786 ms late. None of another kind |
| The same with `pause-and-kill` alone, for 100 s on idle cores | 22,870 exchanges, 0 violations |
| Lab, `--parts`, 1,087 viewers, a fifth of them slow, a raid and three partitions | 45,464 deliveries, 0 violations |
| Lab, `random.yaml --scale 0.005 --parts`, at idle priority | 1,766 violations of lateness, skips and drops. Starved, so it shows only that no content, marker or order was wrong |
| Lab, `partition-server.yaml --scale 0.005 --parts --hls-share 0.1`, 6 cores | 21,021 violations of the same kinds, with unanswered fetches. It used 5.2 cores before the first fault, and then had 303,284 timeouts of viewers. Not traced, and not compared with a run without parts |

**Not tried:** real encoders and players with faults, relayed uploads and the backbone's limits beyond what those partitions caused, spill, BBR, early ports, and damage between replicas.

## Finds

| Find | State |
|---|---|
| HLS answered 410 for a listed part of an abandoned segment, because a replica fetches only whole segments | Fixed: it asks the holders. Until a later segment is whole, a restarted server answers 503 |
| A saved inner part that was repeated with `Bitlark-Last-Part` got 200, although its segment stayed open | Fixed: 409 `content-conflict` |
| A part that got `index-passed` at once was reported as having exceeded the backlog limit | Fixed: the error names both causes |
| A join during a stream's very first segment gets 503 `stale-replica` if that stays open for 3 s. Later broadcasts give 404 | Kept: both answers are safe |

## Changed tests

All removed lines of tests up to `5c9f649b` were read, apart from renamed identifiers. No mutation was removed. These tests demand less than before:

| Test | Change |
|---|---|
| Two cases of a late ffmpeg file, and the broadcast that is abandoned at a failure | Expected failures became limits, which are judged below |
| `TestEmptyNodesDoNotTrustARolledBackExternalEtcd` | It waits 2 s before the rollback. The fault model has that as a new assumption |
| `TestRestartReserveExpires`, `TestRestartedServerAdmitsNewViewersOutsideItsReserve` | New viewers may be refused for 30 s instead of 6 s. That is stricter for former viewers |
| `TestSpilledDisplacedViewerLeavesANearlyFullRegionThatTurnedItAway` | It covers only a nearly full server, after a change of the rule |
| `TestViewerWhoseLinkSlowsGetsSegmentsOrARefusalInTime` | It checks one segment, more exactly, instead of seven |
| `TestEvacuatedViewersDoNotTimeOutAtARunningServer` | It passes with handshakes that report a resume, as the product's now do |
| The Go viewer's tests | Most set `ExactJoins`, which is not the default |

The checkers have three new allowances. The lab times the save of a last part from when the previous segment was whole, and no save of an inner part.
The simulation starts the window of a segment that a read exposes first at one of its parts. The black-box check judges neither freshness nor admission for viewers of parts.

## New limits

| Limit | Verdict |
|---|---|
| Abandoned as its holders fail | Proved |
| Unchecked sections | Proved for some amount of memory; 128 MiB is a choice |
| A late ffmpeg file | Proved for some delay, but not for the tested 7 and 12 s. The entry justifies its 2 s by freshness, which counts from the save. The bound that applies is `isolation/save-delayed` |
| A late file of another variant | Proved for a file without a skip. For up to four lost files the entry itself calls it a choice |
| Duplicates of both holders with fewer than two voters | The linked proof covers duplicates of all voters, so it holds without a voter. It does not cover one voter that is not duplicated |
| No number is reused after an undetected rollback | The [entry](external-etcd-starts.md) names a remainder that the fault model lacks: a swap in flight across the rollback. No separate etcd binary was run |
| Silent damage, in the time that saves leave | Proved, and narrower than before |

## The partition with and without parts, on enough cores

`partition-server.yaml`, cut to 55 s with one partition of an owner and one of a source, at scale 0.005 with `--hls-share 0.1`. Three alternating runs on 32 cores:

| | Whole segments | `--parts` |
|---|---|---|
| Busy cores, mean; peak | 3.4 to 3.5; 9.5 | 6.4 to 7.1; 12.1 |
| Violations, all `overload/dropped` | 1, 1, 3 | 4, 1, 1 |
| Excused skips | 0, 0, 0 | 0, 112, 36 |

So the collapse above had 6 cores for a load that needs more on average. The drops are not traced. One run of `d59bba97` had one too: a closed or silent connection, about 9 s into the second partition.
The lab also counts 404s "of a running broadcast". In one recorded run with parts, all 567 preceded their stream's first acknowledgement, in the warm-up.
