# When a replica changes its source

## Problem

A server gives up its viewers at a proof age of 4.5 s, so a replica must replace a failed source well before that. The
starting rule was to change source after 1.5 s without a fresh proof. But one missing proof reaches a whole subtree at once,
and during a takeover it reaches every replica of the stream. Under that rule they all leave healthy sources for the owner,
which needs 0.58 s of its link to send one segment to 1,200 servers.

## Options

Simulated: the real hub in virtual time, 100 ms round trip on every link, and the tree `owner <- a <- b <- c`. The fallback of
`b` is a healthy replica. Each fault ran at 20 phases of the segment and proof cycle. A cell gives the worst proof age on `b` or
`c`, and the number of runs that ended with a needless move: `c` left `b`, or `b` went to an origin. Without a fault the worst
age is 0.84 s. The variants were temporary edits of `probe.go` and `upstream.go`.

| Fault of `a` | Change at 1.5 s | Probe, same start at every depth | **Probe, 0.5 s later per hop** |
|---|---|---|---|
| Killed | 0.91 s | 0.91 s | 0.90 s |
| Paused | 1.69 s; `c` moved in 20 | 1.74 s | 1.74 s |
| Sends proofs but no segments | 2.32 s; `c` moved in 20 | 2.32 s; `c` moved in 20 | 2.42 s |
| Reachable but cut from its sources | 1.69 s; `c` moved in 20 | 1.99 s; `c` moved in 20, `b` in 14 | 2.52 s |
| None, origin silent for 2.5 s | 3.22 s; `b` moved in 20 | 3.30 s | 3.30 s |

Chosen: the last column. It moves only the replica next to the fault. Its cost is 0.8 s when a source is reachable but cut off,
which still leaves 2 s before viewers are affected.

What each part gains:

- **Heartbeats** distinguish a dead source from one that has nothing to forward, so only a dead one is left without asking.
- **Probes** remove the moves during a takeover (20 to 0). A trial subscription was rejected without being built: when the
  origin resumes it always beats the replicas below it, so the tree would collapse onto it.
- **The later start per hop** removes the moves of descendants (20 to 0).
- **The 150 ms wait before acting on a probe** gained nothing here: without it there were no moves either, and the cut-off case took
  2.43 s. It stays because it is also the time in which a preferred candidate can answer, and because on unequal links an origin's
  answer can overtake the source's proof. That case was not measured.
- **Forwarding a proof only with its segment in hand** makes a stall the fault of exactly one hop. Forwarding earlier gains nothing,
  because a subscriber cannot have the segment before its source.

Measured on real processes over loopback with 500 ms segments (`TestViewersOutliveTheSourceOfTheirReplica`, three runs): the longest
interval between two deliveries was 501 to 502 ms when the source was killed, and 886 to 908 ms when it was paused. No segment was skipped.

## Wrong guesses

- The first fresher answer to a probe was taken, on the idea that the nearest server answers first. In the cut-off test the owner
  won against the listed fallback. The order of the candidates now decides among the answers.
- An ended replica treated the first sign of a new broadcast only as "no longer ended". Its last proof was still recent, so a new
  viewer would have received the last segment of the previous broadcast. It now reports no proof until the new segment arrives.

## Cycles

Directory nodes avoid cycles, but fallbacks can still create one. A depth counter would find it only by counting up to the limit.
Each status instead carries the chain of sources when it changes. A replica refuses its own ancestors, and leaves a source whose chain
includes itself. In the tests, cycles of 2 to 7 servers that start at the same instant are fresh within 1 s.

## An end needs a recent proof too

Delivery first accepted the end of a broadcast at any proof age, on the guess that an end is final. The black-box
check cut off a region 1.4 s after an end and started a new broadcast elsewhere: for the whole partition the region's
servers sent outdated playlists, then `EXT-X-ENDLIST` and 404. The origins already prove an ended stream while its window
lasts, so the exception is gone. For a retired stream the directory's answer, which etcd confirms, takes their place.

A recent proof was still not enough: a viewer got 410 up to 40 ms after the next broadcast's first acknowledgement in another region. The proof of an end
must now be younger than the request. It then shows that no later segment was saved at some instant of the request, whatever the delays.
That costs up to one proof interval, and nothing for a viewer that was already waiting. A check against etcd was rejected, because ends must
also work while etcd is down. For the same reason a request that joins a running directory lookup repeats it before it answers 404.

## Replicas for the viewers of a silent server

After a pause, the slowest viewers reached a server whose copy from another region had not begun, and waited 1 to 2 s for slow start. The
directory knows of the silence at 0.7 s and the viewers at up to 2.9 s, so the planner now starts those replicas in between. A source also
repeats one segment on a connection that has carried none. The two were measured together.

`pause-10s.yaml` at scale 0.0075 with a tenth of the capacity and viewers and two thirds of the streams, seed 2, one run each:

| Paused | Resumes over 4 s, before | After | p99 before | After |
|---|---|---|---|---|
| Owner, one of a region's two servers | 38 of 237 | 35 of 231 | 4.7 s | 5.1 s |
| Backup | 0 of 271 | 0 of 285 | 3.5 s | 3.6 s |
| Replica source | 3 of 279 | 4 of 280 | 4.1 s | 4.3 s |
| Fullest server, one of two | 36 of 372 | 9 of 370 | 5.0 s | 5.2 s |

**Wrong guess:** that this would lower the p99 there. With the segment at hand, the slowest viewers waited for something else:

- A viewer that its region has no room for needs 2.9 s to time out and 1.3 s of slow start to a region 140 ms away.
- A server that has just taken a neighbor's viewers is full, and needs 2 s to send each of them one segment.

The unchanged `pause-10s.yaml` at scale 0.0075 then had a p99 of 3.3, 4.1, 3.3 and 4.3 s for its four servers, and no refusal (one run, longest 4.5 s). The viewers
over 4 s waited for the first save of a new owner, whose publisher had to open a connection to another region.
