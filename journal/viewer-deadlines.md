# Resuming before the deadline

## Problem

A viewer on a link of half the bitrate needs 4 s for a segment, so its last byte arrives at an age of 4.3 to 5.75 s. If the
server pauses during that body, 2.9 s of silence end after the 6 s bound. [slow-viewers.md](slow-viewers.md) concluded that only
refusing every such viewer could help. That was wrong: it assumed that the client must detect the failure. The client only has to
know when its segment is due, and leave in time whatever the reason.

## Options

| Option | Result |
|---|---|
| A shorter silence timeout | Rejected without a run: the pause can come just before the last byte |
| A second request to another server while the first stays open | Not built. Both could deliver, the second moves the slot, and under overload it costs as much as a resume |
| The client predicts the last byte from its progress | Not built. A body that waits in the egress queue shows no progress, so a full server would lose viewers without a fault |
| **The server names the deadlines, and when to give up** | Chosen. It alone knows `SavedAt`, the proof and its own queue |

Details that matter:

- **Times count from the request.** The client adds them to its own send time, so no delay or pause can make a deadline too late.
- **`abort` is computed when the headers leave the queue.** Computed at selection, it had to assume the latest start, which left
  a viewer on a link of just the bitrate no reserve. Moving the scheduler's deadline forward instead would have taken 0.9 s from
  every catch-up.
- **An adequate link never skips for the reserve.** Its `abort` moves back instead. So a viewer that is over 4.85 s behind without a
  fault has less than 0.9 s to resume.
- **A resume carries its remaining time** (`Bitlark-Wait`), so a server whose replica is starting refuses in time.
- **The client reports its transfer time.** It replaces the guess between a pause and a slow link, and tells a new server of a link
  that has just turned slow.

## Results

Measured with the lab on 6 or 7 cores: 14 to 18 servers at a tenth of their capacity in three regions, 3,000 to 4,400 viewers, 20 to
25% of them at half the bitrate. One run for each figure.

| Workload | Late segments before | After |
|---|---|---|
| Three pauses and a kill, 75 s | 45 | 0 |
| One region paused, then two of three, 85 s | 147 | 0 and 1 (22 ms, listed below) |
| `--random-faults 6s`, seed 7, 200 s | 27 | 0 |
| The same, seeds 8, 9 and 10 | not run | 0 (seed 9 first had 2, listed below) |
| `faults.yaml`; `pause-10s.yaml`; `kill.yaml`; `overload-slow-viewers.yaml` | not run | 0 |

The "after" runs include other changes of the same period, except the first, which has only the headers and the hedged lookups.

Slow viewers pay with more refusals during faults: 172 and 262 in the first row. Without a fault they get every second segment, as before.

## What the runs found afterwards

| Finding | Cause | Change |
|---|---|---|
| A slow viewer was refused 0.5 s after a resume, with 2.4 s left | It had the marker of a body that it lost, and the server judged by the segment before that marker | With `Bitlark-Wait`, the server trusts the client's deadline |
| One segment 6.75 s late in 310,000 | After a takeover `SavedAt` was about 2 s before the acknowledgement. The server took the deadline for missed and waited on | It never waits past the oldest marker |
| Two of three regions paused: 65 late, by up to 12 s | The third region looked isolated, and redirected its viewers to the others for 3.2 s each | `hops=3` on a lookup excludes such targets: 11 late, by at most 0.2 s |
| The same: 69 to 95 viewers returned over 10 s after the fault | Those redirects, and searches through dead directory nodes, counted as congestion | `hops=3` stays on after a lost target (6 left), and a lookup always includes the node that answered last (0 left) |
| Viewers on fast links were 6.02 and 8.2 s late after a resume | `abort` came 0.6 s after the start of a body, on a new connection or a busy link | It comes 1.5 s after the start at the earliest |
| A Go viewer on a 0.8 link was 6.04 s late without a fault | The egress queue used up the margin that selection had required | The scheduling deadline keeps it |
| A stock viewer was 11 s late after a refusal | The half-rate guess made it wait, a 204 made it served, and the next request did not guess | A guess never leads to a 204 |
| Slow stock viewers were late after an idle broadcast, or after a transfer of over 10 s | The sample expired during 204s; the replica had ended with the slot, so no segment size was known | A 204 renews the sample; the size is read once the replica is current |
| A slow viewer got a segment 6.17 s late after a partition | The backup dated a delayed append by its arrival, so `SavedAt` was too late | Fixed in ingest |
| Two of three regions paused: one fast viewer 22 ms late | It resumed at age 4.85 s, and slow start to a distant region took 1.2 s | A resume needs 0.9 s to spare, or gets a marker. Shown by a unit test only |
| 233,000 refused connections in a 5 s outage, against 65,000 | Every lookup tried eight nodes | Only the first lookup of a resume does |

## Lookups

Asking directory nodes in turn cost 0.7 s for each silent one. They are now hedged: earlier requests stay open, so a busy node is
never abandoned. The delay is a quarter of the time that the viewer can spare, so only a viewer near its deadline multiplies lookups.

## The hold stays at 2.1 s

A shorter hold would allow a shorter timeout. With 1.1 s, 2 s segments took 1.9 requests each instead of 1.002, and servers 0.19 cores instead of 0.15
(one run each, 14 servers, no fault). It was not chosen, because the timeout is not what the slowest resumes wait for. After 12 pauses of one server,
resume p99 was 2.4 to 5.1 s, and over 4 s in four. Those viewers waited for the takeover, or for a new replica in another region.

## Stock clients

A client without the headers cannot be told from one that pauses by its requests alone. The kernel can: `TCP_INFO` shows whether
bytes are still unacknowledged. The server reads it once before each such body, and again only if the body may be slow.

It sees nothing if the body fits the client's receive buffer. On loopback with the default 128 kB, a reader that takes 7 s for 80 kB
and one that reads at once produce the same acknowledgements and windows; at 200 kB the slow one shows a zero window throughout.
For such a hidden first sample of 5.75 to 10 s, the contract asks for a gap if it was a pause, and the promise for a refusal if it was
the link. Sending the gap cost 15 and 17 late responses in two runs of 150 s, against 1 or 2 with a refusal (readers throttled in the
application, segments of 100 and 200 kB). So the server refuses once in this case only: a first sample, a rate of at least a fifth of
the declared one, and a body under four receive windows. Any other single pause gets its gap.

Stock viewers still got a second 100 kB segment after a first one of over 6 s. **Wrong guess:** that their connections had advertised an
outdated, small window. A window now counts as at least 64 KiB, but the next runs had more such cases. In the three that were then compared with the
fault list, the server had been killed and restarted while the body sat in the viewer's buffer, and had lost the slot with its measurement.
A restarted server now takes the age of its own token for a sample, if that is 5.75 to 10 s.

Rejected: redirecting such a viewer to the same server. It would satisfy both predicates, because a redirect restarts the 6 s, but
the viewer would get the same bytes at the same time.

**Wrong guess:** that the sample of an expired slot had become unnecessary. Without it a link that needs 13 s for a segment was never
measured, and a run had 49 to 93 late responses.

## A link of a quarter of the bitrate

Random faults with seed 5 at scale 0.01 gave 14 late segments, none near a fault. Half-rate viewers of a 3 Mbit/s stream had switched to
one of 6 Mbit/s, and needed 8.3 s for a segment. After each refusal a server measured the link again with a first segment, which no rule
aborted, and which arrived when its successor was over 6 s old. Judging a first segment at its headers would have hidden that. Instead the
server names an abort time for it, which only a client with a slow measurement applies: a join on an unknown link, or under fair-share
sending, must be allowed to finish.

## Random faults after these changes

Ten seeds at scale 0.01 gave 2 late segments; seed 5 had none. Before, ten seeds at scale 0.02 gave 162 violations. Neither case is fixed:

| Seed | Trace | Untried remedy |
|---|---|---|
| 3 | A viewer with a recent stall waited 4.2 s for a paused server, until 0.9 s before its deadline. The next server needed 1.4 s. Late by 0.1 s | Reserve more for a second resume; it may weaken the recovery from congestion |
| 7 | A slow viewer left a server 0.5 s into its pause. The directory sent it back there, and it waited 3.2 s more. Late by 1.7 s | No return to the token's server after a timeout, when the deadline allows only one attempt |

## Limits

A half-rate viewer has 0.9 s plus the error of `SavedAt` to resume. If its whole region falls silent, a lookup and a request on new
connections take four round trips to the next live region, which fits up to about 180 ms each.
