# Ownership protocol

## Problem

A number must keep one content while owners pause, restart with old disks and compete, and nothing may be exposed before two
servers have it. The starting design gave the rules for one takeover (seal, copy, swap, expose). It left open repair, successive
takeovers, and how the start and end of a broadcast, a drain and a full disk fit in. Each separate mechanism would have needed
its own proof.

## Decisions

The alternatives in this table were rejected by reasoning and not built.

| Decision | Alternative | Why |
|---|---|---|
| One transition for failover, handover, drain, and the start and end of a broadcast | A protocol for each | The server that runs it picks any two holders, itself included or not, so a drain is a takeover that leaves the taker out |
| One segment in flight | Pipelined appends | A broadcaster uploads in order anyway. The uncertain tail is then at most one segment, and it is in memory |
| The current pair holds the whole window | Each epoch's range stays on its own pair | One pair watches redundancy. The record keeps only which epoch assigned which numbers, and up to eight former holders as sources |
| The record carries the last segment's description | Copying the tail on every takeover | A backup's tail is always on two servers already, so the common takeover moves no segment bytes |
| The backup exposes a segment once it is durable | Waiting for a commit message | The owner wrote first, so two copies exist. It saves a round trip in the backup's region |
| Seal only after etcd and a second server have answered | Sealing on suspicion | A seal cannot be undone. One late ping during an etcd outage would stop the stream for the whole outage |
| The seal is in memory | A seal record on disk | A restarted process has no role in old epochs anyway |
| Retention on the monotonic clock, restarted by a restart | Stored timestamps | A stepped clock can then never expire a segment early. It costs up to five more minutes of disk after a restart |

The state machine is level-triggered: handlers record facts, and one function starts whatever the facts require. A lost
message needs no retry code of its own.

## What the simulation found

It runs the real state machine on two to six servers. A schedule takes about 12 ms of CPU time.

| Found | After | Fix |
|---|---|---|
| A livelock. A server that recovered a stream asked itself to prepare with and without the tail in turn, without time advancing | Under 1,500 schedules | A candidate gets an empty request first, and the tail once |
| A new backup never learned of its role. The taker crashed right after its swap, and the candidate had read the record once, just before the swap. With no client asking, nothing repaired or retired the stream | Seed 1,683 | A prepared candidate polls for 10 s. Former holders check on the current ones. The scan for abandoned streams needs only one lost holder |
| Two errors in the checker: a write that survived a crash without its completion was not counted, and the end of a broadcast after a jump cannot name the lost tail | Seeds 26 and 75,920 | The checker |

It found no second content for a number in the unmodified code. To know that it could, a test removes one rule at a time from
the source with `go test -overlay`, so production code has no switches:

| Rule removed | Simulation: first violation, and the seed that reported it | Model: states until a violation |
|---|---|---|
| Seal before the swap | False proof, 10 | 22,243 |
| Keep the unacknowledged tail | Two contents, 8 | 9,778 |
| Copy the tail before the swap | Exposed with one copy, 13 | 1,800 |
| Write on the owner first | Exposed with one copy, 4 | 426 |
| No role after a restart | False proof, 2 | 2,585 |
| Never trust one restarted holder | Saved segment reported as gone, 6 | 1,824 |
| Jump above the ceiling | Two contents, 3 | 192,800 |
| Never serve an orphan | Exposed with one copy, 1 | not modelled |
| No proofs while isolated | False proof, 556 | not modelled |
| Repair the window | Not repaired, 5 | not checked |

The model (three servers, three epochs, three numbers, two restarts with an intact, rolled-back or empty disk, repair) has
5,130,070 states and no violation. Its first version reported a lost segment. It had counted redundancy as restored in the middle of
a takeover, and so allowed a second disk loss too early.

## Proofs during a takeover

At first only an unsealed pair issued proofs. In a lab run on a busy machine (scale 0.005, one of three regions cut off with
its etcd member), takeovers took 3 to 5 s, and the other regions refused 6,200 admitted viewers as stale. Nothing is saved in an
epoch without both holders, so a linearizable read of an unchanged epoch proves the survivor's tail too. A survivor now reads the
record every 500 ms until the takeover ends.

The gain is not measured: on idle cores the same fault was over in about 2 s and refused nobody, with or without the change. It
does not help while etcd elects a leader, or for an owner whose last segment is unacknowledged, because the backup may have
exposed that one.

## Repair needs a guaranteed share

Repair first used only the link capacity that viewers left over. With one of three regions cut off (24 servers at a quarter of
full capacity, 300 streams, scale 0.005), displaced viewers filled the largest region's links to 95%. Repair from that region fell from
4,437 missing segments to 3,977 in 6 s, and then stood at about 3,850 until the cut ended. Redundancy is a promise, so repair now
gets at least 4% of the link, and admission reserves that while a repair runs. That covers one server, which needs about 1%: repair
after a kill took at most 15.5 s at scale 0.02. It does not always cover one region of three. Under random faults at scale 0.02, two
copies took 26 to 90 s after such a cut, so the 60 s are missed there.

Window fetches then starved in the same way: with both holders at 85 to 95% of their links, fetches got 503 for 15 s. They now have
3% of the link, which starts at once. The first choice, 1%, was one 100 kB segment in 4 s on a 20 Mbit/s server, and
fetches still failed there. Both fixed shares were later replaced by [reservations that follow demand](background-bandwidth.md).

## Takeover storms

With 24 servers at scale 0.02, a region cut-off needed about 780 failovers and got 1,211. Displaced viewers and repair delayed pings
between healthy servers for more than a second, and each false failover added a window of repair. Three things added load when
there was least room for it:

| Cause | Change |
|---|---|
| The timeout learned only from delays that had already happened | 2 s more for 20 s after any failover; [since removed](fault-runs.md#failover-acknowledgements-over-3-s) |
| An unanswered append or tail was sent again after 1.5 or 2 s, although TCP had lost nothing | 4 and 5 s, or at once after a disconnect |
| Servers that could send but not hear kept preparing every candidate, and each candidate polled etcd: about 450 reads for 300 streams in every few seconds | No more requests while etcd is silent, and none honored for a closed epoch |

The three changes were not measured separately.

## A pause that hid itself

A later run of the simulation (seed 16,237) found a false proof. Both holders were paused for 17 s, and a third server jumped. On
resuming, one holder renewed its lease before it checked for isolation, so it saw a fresh contact and proved a stale tail. The
check now comes before the update. With that fix, seeds 1 to 100,000 pass: 1.3 million segments and 441,000 epochs.

## Failover time

Measured with `BenchmarkOwnerFailover` on real processes on loopback, eight failures each, from the start of a 1.5 MB upload at the
backup to its acknowledgement: 0.55 s on average and 0.72 s at most after a kill, and 0.87 and 1.03 s after a pause. With emulated
regions at scale 0.02, the slowest after a kill was 2.6 s.

## The slowest failovers are slow starts

Seven owners were paused in turn (12 servers of 2.5 Gbit/s in three regions, 200 streams). The takeover ended 1.1 to 1.3 s after the
pause, but the slowest acknowledgement took 3.5 s: the publisher's 1 s hedge delay, a cold upload from Tokyo to the backup in Ashburn (1.4 s), and a
cold append to the new backup (1.1 s). One run each:

| Build | Slowest acknowledgement of each pause | Viewers resume, p99 |
|---|---|---|
| Before | 2.4 to 3.5 s | 2.7 to 4.7 s |
| Hedge after twice the usual acknowledgement time, at least 0.4 s | 2.0 to 3.2 s | 3.5 to 4.7 s |
| And prefer a backup whose connection is warm (cbb5f45) | 2.0 to 3.1 s | 3.5 to 4.8 s |
| **Instead, send the candidate one segment while preparing** | 2.1 to 2.5 s | 2.8 to 4.3 s |

The preference was a wrong guess. The slow cases had no warm partner, and elsewhere it put all new backups on one server, so that the last two
repairs outlasted the run with both seeds. The resume times also include changes to the client and the replicas.

A resume can still exceed 4 s. The next upload may start 2 s after the pause, and then needs the hedge, the cold upload and the append. A
fallback in the publisher's region that forwards over a warm connection would save about 0.7 s more; it was not built.

## Repair after the loss of a region

The lab's repair time counts every server. Those in a cut region cannot learn of the takeover and report their windows until the cut
ends, so the figure is never shorter than the cut. That explains much of the earlier 26 to 90 s. The times below are from the survivors'
`bitlark_ingest_unrepaired_segments`, sampled each second. The load is `partition-region.yaml` at scale 0.02 with a tenth of the capacity,
streams and viewers and no raid. The largest region, 11 of 24 servers, is cut once the windows are full, and displaced viewers fill the rest.
One run each, on cores that were 80% busy:

| Build | Two copies again |
|---|---|
| Reserved repair rate | 70 s |
| A refused grant keeps the source, and every stream may have one fetch in flight | 61 s |
| The rate also counts fetches in flight, and aims at 1 s instead of 5 s once it is late | 59 s |

A source reserves bandwidth only while requests arrive, and what it releases goes to viewers, who keep it. A refusal used to send the requester
to the lost former holder, and four streams took all 64 fetches of a node, so the sources of the others heard nothing. The remaining margin is one second.

## A late append

The independent check found deadlines that were overstated by up to 4.6 s. A backup dated an append by its arrival, also after a pause in which
a takeover had exposed that segment. It now uses the last confirmation of the epoch if that is more than 1 s old. Always using it would make every
segment look up to 0.8 s older than it is.

## 201 for a request that a node repeats

On separate machines, four first uploads got 200 and one got 503. Read from the code and reproduced in unit tests: a directory node abandoned a
server whose reports were 0.7 s late and repeated the upload elsewhere, or failed it if all were late. Turning every 200 after a repetition
into 201 would be wrong for a client's retry, so the first node now assigns a request ID that is stored with the segment. Late servers keep their
attempt for 1.5 s more. The first version took two absent IDs for a match, which gave a retry 201 during a rolling upgrade.

## Offline answers during a short warm-up

Lab runs with a short warm-up counted 5 to 34 `stream-offline` answers for running broadcasts. A run with full histories on saturated cores had six.
Four were sent before the stream's first acknowledgement, and two were answered after its end. A cluster's first uploads take about 1.8 s on cold
connections, and `--warm-up` shrinks the 3 s that the lab allows for them. None concerned a saved, live stream, and three runs at half the size had none.
