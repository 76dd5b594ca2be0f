# An independent check of the promises

## The problem

The lab's checker was written with the product, uses the product's client, and had reported zero
violations for the raid workloads. A check with the same authors shares their assumptions about what
clients do. `test/blackbox` was therefore written by a model that read only the promises and the user
documentation, never the source. [docs/verification.md](../docs/verification.md) says how to run it.

## Choices

| Choice | Alternative | Why |
|---|---|---|
| Its own viewer and publisher, from the documented rules | The `client` package | A bug in the client could hide a bug in the server, and the documentation gets tested too. The cost: the real client is not covered |
| One process and one monotonic clock for all clients | Several load hosts | No tolerance for clock error. It limits the load to about 550 viewers |
| Real bytes, on servers of 20 Mbit/s | Synthetic segments | A full cluster costs one core, so nine seeds run side by side. Some findings are specific to small links (7) |
| A fault excuses only what its scope permits | Any fault excuses all skips and drops, as in the lab | A drain or an outage of etcd or directories must go unnoticed, and a viewer of a healthy server is never refused for capacity |
| Record first, validate afterwards | Assertions in the clients | A history can be validated again after a check is corrected, without a new run |
| Print how often each check applied | Print failures only | A pass with zero evaluations is visible |

## Findings

All are measured, on real processes. Most need a full cluster, an unusual but legal client, or real
network delay. None was a lost segment or two contents under one number.

| # | Finding | Evidence | Promise |
|---|---|---|---|
| 1 | A slow viewer was sent segments that the server could know to be late. The estimate ignored the segment's size, was not applied to a fresh segment, and was forgotten on a resume | 38 late segments in 100 s with no fault, up to 7.9 s; links of 0.3 and 0.5 times the bitrate | 4 |
| 2 | After a number jump, the retry of a saved upload got 409 `broadcast-ended`, although both former holders were back. A publisher then sends the same content again | 2 of 56 retries in one run; 5 more in 9 runs | 2 |
| 3 | Displaced viewers were refused for 6 to 12 s while new ones were admitted. Their own kept slots filled the cluster, and a restarted server filled with new viewers in 0.2 s | Up to 271 viewers in a run; one 0.3 s restart suffices | 5 |
| 4 | "An adequate link carries the bitrate" was false for long segments: two transfers of 3.1 s cannot both meet 6 s | A skip on a link of 1.2 times the bitrate, with 4 s segments | Documentation |
| 5 | A wrong method got 404, not the documented 405 | Every node | API |
| 6 | One broadcaster's permitted backlog starved the viewers of other streams, because its deliveries all had earlier deadlines | 79 viewers of other streams got no byte for 2.9 s, with no fault | 5 |
| 7 | On a full small link, window fetches failed at every node: 1% of 20 Mbit/s moves a segment in 4 s, and each attempt ended after 2.5 s | 2 to 24 fetches in a run without an answer for 15 s | 1 |
| 8 | ffmpeg's first file was saved twice. A directory node repeated the slow upload at a second server, which took file 0 for a restart of ffmpeg | 1 of 5 nodes probed, with 60 to 100 ms between regions; never on loopback | 2 |
| 9 | `EXT-X-MEDIA-SEQUENCE` went backwards while a new replica filled in its history | 12 playlists in 17 runs | HLS |
| 10 | A cut-off region that had seen a broadcast end answered 404 and `EXT-X-ENDLIST` while the next broadcast was live elsewhere | 3 joins and 4 playlists, up to 10 s stale, on separate machines | 4 |
| 11 | After a backlog on a full server, viewers stayed 5.7 s behind. A pause of that server then made them late | About 70 viewers, 6.6 to 7 s | 4 |
| 12 | A broadcaster at a sustained 121% of its declared rate, which gets no 429, overfilled servers that had reserved 100% | In 120 s, 21 skips on other streams and 57 unanswered fetches, with no fault | 1, 3 |

The documentation also claimed that no promise depends on wall clocks. The rank of a displaced viewer
does, through its token's expiry, and it ends 30 s after the viewer's last response.

## False alarms and changed checks

| Report | Cause | Change |
|---|---|---|
| A join with `after` equal to the newest number got 204, not 200 | The probe misread "a new join", which is about admission. A 200 would repeat a segment | The probe uses an older `after` |
| `order/skipped` for the gap 31-2016, 49 s after a restart of the cluster | The stream was idle, so its viewers met the number jump late. No segment was skipped | Accepted only if the gap holds no number that any client saw and an outage lies between the two saves. Both other cases have planted tests |
| `freshness/late` at the first request after a slow viewer's return from a refusal | The viewer was not being served while that segment was in transit | The rule for a first segment applies whenever a slow viewer becomes served |
| `api/hold-time` and silent servers, at the same second in several runs | The machine's load average was 100 | None. Time bounds are judged on reserved cores only |

Finding 4 changed the definition of an adequate link, and the check with it.

**A wrong turn.** Three results that the product could not fix were for a while written into the
promises as exceptions and dropped from the verdict: skips after a stream's own backlog (1,384 in 240 s
with 12 s stalls), a slow viewer that is late after a crash, and the loss of rank when a token expires.
A review rejected the first two, because a fault check may only be replaced by one as strict, and the
same holds for the third. All three are violations again, under their own names, and
[docs/promises.md](../docs/promises.md#known-violations) lists them.

## Checked once, with temporary changes

| Claim | Result |
|---|---|
| etcd down for 305 s goes unnoticed | Holds |
| Both holders lose their disks at once: no number is reused | Holds. Fetches of the lost window get 503, never 404 or 410 |
| Private streams refuse upper-case and escaped names, another stream's signature, and a channel switch or HLS session from a public stream | Holds |
| Keys, the admin token and signatures stay out of the logs | Holds |

## The final check, on 802aff9

Measured. Each cluster had nine servers of 20 Mbit/s and up to 550 viewers.

- **Separate machines:** nine 1-core hosts in three regions, 60 to 100 ms apart, configured from
  `deploy/*.yaml` without systemd, for 500 s. Power loss of one, six and all hosts; two-way and both
  one-way partitions of a host and of a region; clock steps of 7 minutes in both directions; a pause;
  two hosts destroyed 61 s apart.
- **One machine:** 12 seeds of 420 s, three of them without faults.

In 1,252,822 exchanges, no saved segment got 404 or 410 (41,307 fetches), no number had two contents
(607,394 comparisons), no gap or discontinuity was wrong, and no admitted viewer was dropped to make
room (332,244 responses). Every `hls/*` and `api/*` check passed. Findings 5 and 8 to 10 did not recur,
nor did the dropped viewers of finding 6. The run is not clean:

| Check | Failed | Where |
|---|---|---|
| `order/backlog-skipped` | 2,029 | 2,027 in the run with `--upload-stall 12s` |
| `freshness/slow-resume-late` | 134 | Slow links on failing servers. A late viewer counts once for each request |
| `overload/expired-token-outranked` | 121 | Two runs in which streams were down for more than 30 s |
| `freshness/late` | 89 | 48 on slow links. 41 on unlimited links, up to about 10 s, when two regions lost power; this viewer tries directory nodes one by one, which is slower than the `client` package |
| `order/skipped` | 53 | 34 within 20 s of a restart of both holders or the cluster; 11 on another stream during a backlog; 8 on a stream above its declared rate, on links that it exceeded |
| `saved/fetch-unanswered` | 4 | One in a region partition, one during a backlog, two while a holder stayed down |
| `one-content/retry-unrecognized` | 3 | 409 while both holders were away |
| `overload/displaced-outranked` | 3 | 7 s after the power loss of all hosts |

`blackbox contract` passed all 1,646 comparisons on one machine. On separate machines five failed, all
first uploads in the opening burst: four got 200 instead of 201 from a directory node's own repeat, and
one got 503.

**Unexplained.** In 7 of the 12 one-machine runs, a killed node never listened again, which ended that
run's faults early and left it short of a node. Those runs shared virtual machines whose ephemeral
port range probably includes the ports that `bitlark dev` picks, but the logs were not kept, so this is
a guess. Four more runs of 150 s on the usual machine, with the same binary and the scenarios that had
failed, restarted every node in 14 faults. They had 7 late responses on slow links, and one skip on a
link of 1.2 times the bitrate.

## Review of the number-jump change

bada055 was reviewed separately from its author and accepted. It excuses a gap only if no client saw any number inside it and an
outage lies between the two saves, so no segment was skipped. Planted tests cover a jump without an outage, and a jump over a
saved number.
