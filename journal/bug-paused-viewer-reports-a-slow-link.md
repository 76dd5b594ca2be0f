# A paused Go viewer reported a slow link

**Found by** an experiment, after viewers on fast links had got `slow-link` at full size while their hosts stalled. A Go viewer on loopback was stopped inside a body of 1.5 MB, for 7.5 to 9.5 s.
5 of 12 then got 503 `slow-link`, with a predicted time of about 8 s, and waited for its `Retry-After`.

**Cause.** After the pause, the silence timeout races with the read. If the read won, the viewer's report included the pause.

**Fix.** The measurement of a body ends before a gap of over 2.9 s between two reads, as it does if the timeout wins. Then 0 of 12 were refused.

**Wrong guess.** The first three runs had no refusal, and the fix was nearly dropped.

**Not tried.** Omitting the longest gap of any length would also cover short outages. But a slow link that delivers in bursts would then count as fast.

**What remains.** The fix needs a client that reports. For any other, including the lab's viewers, the server's kernel measures, and a host that acknowledges nothing looks like a link that has collapsed.
So this probably does not explain the refusals at full size, which were not reproduced.

**Test.** `TestTransferReportOmitsAPauseButNotASlowLink`.
