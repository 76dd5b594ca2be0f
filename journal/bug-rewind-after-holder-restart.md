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
| Only the restarted holder answers, or both restart in turn | Each holder merges its partner's listing once in each epoch, and again after its repair. It then lists the earlier time itself. Its retention does not change |
| A later listing reports a later time | A server keeps the earlier one |

The case that showed it had no violation afterwards, in one run of each variant. Always waiting for both holders was not built: a silent holder would delay every listing, against `TestListingDoesNotWaitForASilentHolder`.

**Cost.** For 315 s after a restart or a late retry, a listing waits for the farther holder, and 400 ms for a silent one. The file and the listing each have one optional field, which 074a7c2 ignores.
After a restart of both holders, up to 1 s more of the window is not listed. It can still be fetched.
The merge costs each holder one or two listings for each epoch, at most four at a time. It does not use the heartbeat, where the listings of many streams would delay the detection of failures.

**Open.** If both holders restart together, or one is lost before the other has run with it for about a second, no process knows the age of the segments: the wall clock may have been stepped.
A server with an earlier listing then starts the playlist later than one without. A 503 was not built, because it would last for 5 minutes.
Storing each segment's remaining time (reasoned) would still be wrong by the downtime, and would rewrite the state file of an idle stream twice a second.
`TestListingKeepsTheExpiryIfBothHoldersRestartTogether` is an expected failure.

**Attempt: wall clock times.** `held-streams.json` got each segment's expiry in Unix seconds, and a restarted holder listed that time if it was the earlier one. The retention did not change.
The expected failure's promise then held. Three servers were killed 60 s after a session's first segments. With the change, a new rewind playlist omitted those from 300 s on; without it, they were still listed at 319 s (one run each).
A step of the clock during the restart was simulated in virtual time, by shifting the stored times of 100 segments:

| Step | Listed as unexpired | Error of the oldest expiry |
|---|---|---|
| None | 100 | 0 |
| 15 minutes forward | 0 | 15 minutes early |
| 15 minutes back | 100 | 200 s late, as without the change |

Machines that start with a fast clock would thus drop an intact window from the rewind playlist, whose length must not depend on the wall clock. A process cannot tell that step from 15 minutes of downtime,
after which the same answer is correct. The stream's entry also grew from 271 to 1,780 bytes, and `TestListingReturnsNoSegmentToTheWindowAfterARestartOfBothHolders` failed, because segments kept ageing across its restarts. The change was removed.
A clock that counts from the machine's boot was not tried; it would cover only restarts without a reboot.

**Tests.** `TestListingKeepsTheExpiryAcrossARestartOfOneHolder`, `TestListingReturnsNoSegmentToTheWindowAfterARestartOfBothHolders`,
`TestListingKeepsTheExpiryIfOnlyTheRestartedHolderAnswers`, `TestListingKeepsTheExpiryAcrossARollingRestart`. Without the merge, the last two list an expiry that is 70 s late, in virtual time.
