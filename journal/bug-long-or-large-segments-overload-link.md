# Long or large segments overloaded the link, and other streams' viewers were dropped

**Found by** an independent, model-run test of delivery, on a server of 100 Mbit/s. With 68 viewers of 10 s segments, it counted 90 resets and 64 late bodies in 32 s.
One segment of ten times its declared size, with 130 viewers, gave the three viewers of another stream resets, gaps and `slow-link`.

**Cause.** Admission counted only the bitrate, but every viewer needs a segment within 5 s of its save: a share S of the link with segments of D seconds needs
S × D seconds. A body of any size was a live delivery, and the queue starts all of those at their deadline.

**Fix.** A slot reserves the bitrate that carries a recent segment in 3 s. A body that the reservation does not carry in 4 s gets only spare capacity,
also as a first body, and also for an HLS player. A reservation grows for longer segments only into free capacity. Otherwise a broadcaster could gather an
audience with short segments, and then take the link.

The first version reserved the declared bitrate times the longest recent duration. A further model-run test sent one segment of 20 s and 5 kB, as after a frozen
input, and a cluster at 22% load refused 19 of 30 joins of another stream. A segment now counts with at most twice its real size, and the largest one is ignored
if there are others.

The factor between 3 s and 4 s, or 2 s and 4 s for ordinary segments, keeps variable bitrates on the ordinary path.

A later model-run test found that this made a regression. On servers that were 86% full, each late keyframe of 6 to 10 s closed responses of its own viewers, which
074a7c2 had delivered in time: spare capacity alone needs seconds for such a burst. A long segment within its bitrate now borrows link time, up to 2 s in each busy period of the queue.

| Tried | Result in `TestLateKeyframeDropsNoViewerOfAFullServer`, for 6, 8 and 10 s |
|---|---|
| Spare capacity only | 18, 29 and 49 failures |
| A queue class that precedes live deliveries while they have 2 s of slack | 12, 20 and 41. A waiting burst of another stream counts twice |
| The same without that margin | 0, 0 and 8. Others wait until their deadline, and a body whose headers have left may be silent for only 2.3 s |
| The loan, after which the earliest deadline starts first | None |

**Cost.** A long segment can delay other streams by up to 2 s, within their deadlines. Beyond the loan, its viewers on a full server still skip it. A server admits fewer viewers of segments above 3 s: half at 6 s, and 30% at 10 s. Directory nodes still estimate with the declared bitrate, so
near a server's limit such a viewer may need a second redirect. On a busy server, viewers of an oversized segment skip it or lose one response.

**Tests.** `internal/delivery/oversized_test.go`. Before the fix, one segment of ten times the size made 194 of the other stream's 266 deliveries late in its model of the link.
