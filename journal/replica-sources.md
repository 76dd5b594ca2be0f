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

## A silent source of a starting replica

The directory notices a paused server after 0.7 s, and until then names it as a source. In `raid-server-paused` the slowest 1% of
joins waited 2 s for their headers at healthy entry servers: 1.25 s for the silence timeout, and then for another source.

| Option | Verdict |
|---|---|
| A short timeout | Not built. A slow source, a slow subscriber or a wrong distance would each start another copy |
| Two subscriptions at once | Not built. It doubles the first copies exactly when servers are slow |
| **Probe early, and move only to a server that answers** | A needless probe costs one small message |

If the silent server was the region's only replica, no fallback has the stream, and each subscriber would open a cold connection to the origin.
So the second [gateway](first-copy.md) answers probes without a replica, and relays one copy for all of them.

| Raid join, seed 1, one run each | p99 before | After | p99.9 before | After |
|---|---|---|---|---|
| Simulated, full scale | 866 ms | 218 | 1,454 | 342 |
| Measured: 24 servers of 3.5 Gbit/s, 4,000 viewers and a raid of 1,500 | 2,208 | 429 | 2,410 | 490 |

Probes and relays were measured together. What remains in the measured row is the 200 ms of the viewers that enter at the paused server.

**Wrong guess:** that any reply during a silence is evidence. Late replies to the probes for one source made a replica leave the
next one too. A reply now counts only if a probe was sent during the current silence.

## Slow is not dead

With every node at a third of its CPU time for 8 s, replicas left sources that were merely late. Running replicas now also need a probe's
reply to leave a silent source, and each control message says whether its sender is saturated, which extends the timeouts by 1.25 s. Measured together on
the same 24 servers with about 500 replicas, one run each:

| | `silent` | `outdated` | Other changes | `stale-replica` refusals | Deliveries in the shortage |
|---|---|---|---|---|---|
| Before 6cc2b8a, with 34% of the CPU time | 91 | 69 | 14 | 217 | 40% |
| After, with 36% | 1 | 22 | 2 | 20 | 49% |

The `outdated` changes remain on purpose: at a proof age near 3 s, with a candidate that is 1 s fresher, the alternative is to give up the
viewers. The cost is that a source that fails while saturated is replaced after 2.5 s instead of 1.25 s.

**Larger batches gained nothing.** Sending routine proofs on a 100 ms grid instead of within 10 ms gave 1,462 against 1,480 µs of server CPU
for each delivery, with 1,090 replicas and 4,000 viewers (one run each), and would add up to 100 ms of proof age at each hop. In a profile of the paused raid, with scaled segments,
the replicas' message handlers and ticks together took 3% of the servers' CPU time.

## Probes on a congested network

A run with 600 servers collapsed once its hosts' tunnels queued packets for seconds, with CPU time to spare. The rules above then do not apply: every proof is old, and
each of a server's 200 subscriptions probes its candidates twice a second. In a large fleet each candidate is another peer, so no probes share a message.
That was found by reading the code. Its share of that collapse was not measured.

Repeated probes now share a budget of 200 messages a second (b574afa). In virtual time, a server with 200 subscriptions and 800 silent peers sent 26,774 control messages in 20 s, and
now sends about 7,550. Healthy proofs would be 8,000.

| Other option | Why not |
|---|---|
| One unanswered probe for each candidate | A candidate without a replica never answers |
| An interval that grows with the time of the suspicion | It delays the one replica whose alternative appears late, on an idle network too |
| No probes while most sources are suspect | In a small cluster, one failed server is most sources |
