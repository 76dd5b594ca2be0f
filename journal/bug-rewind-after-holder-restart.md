# After a holder's restart, rewind playlists listed expired segments and moved back

**Found by** an independent, model-run test of the connectors.

**How it showed.** One of two servers restarted, and the window had under 290 s of media. From 300 s on, `rewind.m3u8` there started about 20 segments too early, and those got 410.
A session that changed to that server saw its start fall from 54 to 30. After a restart of both, it fell from 26 to 11.

**Cause.** A restart gives every stored segment a new retention. The listing reported that time, and the first complete listing won, although the other holder still expired the segment on time.

**Fix.**

| Case | Rule |
|---|---|
| One holder has restarted | A listing says whether a retention has started again. The reader then waits for the other holder, and takes the earlier time of each segment |
| Both have restarted | `held-streams.json` has the highest number whose 300 s have ended. The next process lists the numbers up to it as expired |
| A later listing reports a later time | A server keeps the earlier one |

The case that showed it had no violation afterwards, in one run of each variant. Always waiting for both holders was not built: a silent holder would delay every listing, against `TestListingDoesNotWaitForASilentHolder`.

**Cost.** For 315 s after a restart or a late retry, a listing waits for the farther holder, and 400 ms for a silent one. The file and the listing each have one optional field, which 074a7c2 ignores.
After a restart of both holders, up to 1 s more of the window is not listed. It can still be fetched.

**Open.** A server without an earlier listing takes the restarted holder's times if the other does not answer within 400 ms, or has been lost since. They then apply until the next listing, at most 10 s later, or for good.
The restarted holder cannot know the age, because the wall clock may have been stepped. A 503 was not built: after a restart of both holders, or the loss of the other, it would last for 5 minutes.
`TestListingKeepsTheExpiryIfOnlyTheRestartedHolderAnswers` is an expected failure. Left to try: a holder that adopts its partner's expiry times for its listings as soon as both run.

**Tests.** `TestListingKeepsTheExpiryAcrossARestartOfOneHolder`, `TestListingReturnsNoSegmentToTheWindowAfterARestartOfBothHolders`.
