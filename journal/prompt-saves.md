# A save never waits for a viewer

## Problem

[Viewer-paced saves](save-backpressure.md) and [the flush](backlog-after-faults.md) met the freshness promise by postponing the
event from which it counts. Commit 1924d69 has them (`ownership/pacing.go`, `flush.go`), with the delivery queries and overload reports
that fed them. Measured there, on real processes:

| Case | Result |
|---|---|
| A 6 Mbit/s publisher stalls 8 s in every 30; one viewer has 0.95 times the bitrate | Every viewer's lag grows to 58 s. 5 segments are lost in 560 s, and 30 with a fixed 15 s backlog. None without that viewer |
| One 12 s stall, and one viewer that polls with too high an `after` | Every viewer stays 11 s behind |

The wrong guess was that a delayed save costs nothing, because no checker measured from the encoder. It made the slowest viewer the
clock of the stream, and moved the loss from one viewer, who gets a marker, to the window of all. Each repair added a timing rule: a lead, a
handover wait, a rate credit, two flush timeouts. All are deleted. A viewer that cannot receive a backlog in time now skips.

## The rate limit after a fault

The flush also credited the rate limit, so that a 40 s backlog after an outage got no 429. These options were compared by reasoning:

| Option | Result |
|---|---|
| Only the 15 s burst | Refuses a publisher that has kept more than 21 s during an outage which was not its fault |
| Credit when a holder sees a fault | Needs a list of faults. The old one missed a publisher's own stall and a failed forwarding node |
| A 60 s token bucket | A punctual broadcast fills it with its unused 25%, and may then send 75 s of media at once |
| **Charge a segment from when a real-time encoder had it, at most 45 s ago** | Chosen. Only a broadcast that is behind has credit, whatever the cause |

A new owner does not know the delay and assumes the maximum, so a takeover never causes a 429.
