# A paused Go viewer reports a slow link (open)

**Found by** an experiment, after viewers on fast links had got `slow-link` at full size while their hosts stalled. A Go viewer on loopback was stopped inside a body of 1.5 MB, for 7.5 to 9.5 s.
5 of 12 then got 503 `slow-link`, with a predicted time of about 8 s, and waited for its `Retry-After`.

**Cause.** After the pause, the silence timeout races with the read. If the read won, the viewer's report included the pause.

**Attempt (a6bd7a09, undone).** The measurement of a body ended before a gap of over 2.9 s between two reads, as it does if the timeout wins. Then 0 of 12 were refused.
But an independent, model-run test of the clients showed that a link can have such gaps too. With a burst every 3.3 s at 60% of the bitrate, 11 of 62 deliveries took over 6 s, and none was refused.
Before the attempt it was 0 of 90, with 29 refusals, and after the undoing 1 of 85, with 31. A late segment without a refusal is worse than a needless refusal after a pause of over 5 s.

**Wrong guess.** The first three runs had no refusal, and the fix was nearly dropped.

**Not tried.** The times of the reads cannot separate a pause from a link. A late timer could, but the read can precede the timer's function, and a starved process has late timers too.

**At full size** the lab's viewers report nothing, so the server's kernel measures, and a host that acknowledges nothing looks like a link that has collapsed. This bug does not explain those refusals.

**Tests.** `TestTransferReportIncludesTheGapBetweenTwoBursts` fails with the attempt. `TestTransferReportOmitsAPauseOfTheProcess` is an expected failure.
