# Keeping the 6 s promise on a slow link

## Problem

On a link at half the bitrate a 2 s segment takes 4 s. A gap marker travels in the headers of a later
segment, and a body that has begun cannot be withdrawn. So the server must know, before it starts a
body, that the last byte will arrive in time: the segment may be at most 1.7 s old.

## How to measure the link

| Option | Result |
|---|---|
| Time for which `Write` blocks | Rejected without a run: a socket buffer takes the whole segment, so the write returns at once |
| `TCP_INFO` delivery rate | Rejected without a run: Linux only, blind behind a proxy, and the lab's links are in user space |
| **Start of a body to the next request** | Chosen. It covers the whole path, but cannot tell a slow link from a client that paused |

The estimate travels in the token, so another server does not start from nothing.

## When no segment fits

The server waits for a newer segment. If the broadcast has stalled, only a refusal keeps the promise.
But refusing is unfriendly to a client that merely paused once, such as a person with curl.

1. **First rule:** refuse only after two slow samples. After one, wait until the next segment is 0.5 s
   overdue and then send the newest anyway. The unit test passed, because its uploads were never late.
   The lab reported 28 late deliveries in 391,000 (`overload-slow-viewers`, 24 servers at a tenth of
   their capacity). A replica's `SavedAt` is a lower bound that precedes the backup's write and the
   copies, so the next segment is routinely 0.2 to 0.5 s "overdue", and a second segment could go out
   at age 2.5 s. An owner failover would do the same to every slow viewer that had just joined.
2. **Second rule:** one sample is enough if it implies a link of at least a fifth of the declared
   bitrate. A lower implied rate is taken for a pause, and then the allowance is 1.5 s.

**Wrong guess:** that this explained the 28. After the change a run with 40% slow viewers still had 9.
All four that I traced were viewers that left in the middle of a body. Their marker had arrived with
the headers, 2.7 to 4.1 s after the skipped segment's save, but the checker discarded the headers of an
aborted response. So the flaw of the first rule is shown by its unit test
(`TestSecondSegmentOfSlowViewerWaitsForLateUpload`), and its share of the 28 is unknown.

## A second constraint

Sending the oldest segment that fits is not enough. After a backlog several segments have the same
age, and the last has no successor to carry a marker. An older segment is therefore sent only if the
newest still fits after it.

## What the black-box check and the fault runs found

| Finding | Cause | Change |
|---|---|---|
| 38 late segments in 100 s on links at 0.3 and 0.5 times the bitrate, with no fault | A refusal erased the estimate, so every second request was served. A single sample was capped at 4.5 s, and the token had no size | The estimate scales with size, outlives a refusal for 20 s, and travels with its size. If no fresh segment could fit, refuse at once |
| 28 were left, all of the traced ones at 0.3 times the bitrate | A first sample above 5.75 s counted only from 0.4 times the bitrate, to spare clients that pause | The threshold is 0.25 |
| After a kill, markers were 0.1 to 0.8 s late | `SavedAt` is a lower bound, so the server took an open deadline for a missed one and waited on | A deadline counts as open for 0.9 s more |
| After a kill, a slow viewer got a 3 s old segment | It lost its server during its second segment, so no token had a sample | An unmeasured viewer is assumed to have half the bitrate if its next segment is over 1.5 s old |
| 4 late in 120 s: 13 s for a 4 s segment was taken for a pause | It implied just under 0.25 times the bitrate | A pause that implies 0.2 or more is refused once. The same seed then had none |
| 1,159 slow-link refusals on a congested cluster with no slow viewer | One slow sample was believed | A slow sample after a fast one is a pause |

With 20% slow viewers, mixed bitrates and a kill (7 servers at a tenth of their capacity, seed 9), late
deliveries went from 3 to 1 to 0; seed 3 also had 0.

## What remained

A paused client and a slow link looked the same, a link that became slow during a body missed the bound, and a slow viewer was
late when its server paused: 35 segments in one run with 15% slow viewers. This entry called the last two unfixable.
[viewer-deadlines.md](viewer-deadlines.md) fixes them, and replaces the refusal of a paused client in the table above.
