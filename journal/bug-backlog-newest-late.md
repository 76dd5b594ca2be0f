# The newest segment of a backlog was late (partly open)

**Found by** the tests in virtual time. Eight cases of `TestFullServerSendsEveryOwedSegmentOfABacklog` had been given an infinite server link, because some failed on a shared one.

## A full server: fixed

On a shared link, 13 of 15 runs with the race detector failed, by up to 36 ms. Without it, 150 runs passed, which hid the bug at first.

**Cause.** Some viewers got a third segment of the backlog, which was not owed. Each choice saw only the present queue, and not that the queued viewers would ask for the same.
The owed segments, the copies and the newest already take 5.5 s of the link.

**Fix.** A successor that is not owed must leave time for the queue once more. That alone got one viewer of a case with 1 s segments reset in every run: the queue was empty
while its started bodies still shared the link, so the newest segment had 0.5 s. A newest segment that follows a gap now gets the deadline of a first body if less than its duration remains.

All 16 cases share the link again, and passed 80 runs with the race detector.

**Cost.** On a busy server, viewers skip more segments that are not owed.

## A link below the bitrate: fixed

At 0.85 times the bitrate the server sends a second segment that arrives after 4.0 to 4.2 s, because it allows 0.2 s for errors of measurement. Without that allowance, schedule 113 of
`TestViewersOnShapedLinksMeetEveryDeadline` passed, but schedule 1 skipped an owed segment. The newest was then late, because a link that carries it within 2 s was never refused.
But such a link is not adequate. If the server has measured it over 10% below the bitrate, and the newest segment would end after 5.8 s, it now refuses. With a limit of 6 s, schedule 113 was still 10 ms late.

**Cost.** That viewer gets the segment a second later, as a first body.

## A link at the bitrate: no fix exists

Three segments of 2 s are saved at once, and then none. On a link of exactly the bitrate the second is owed, so the third ends after 6 s plus the responses' headers: 6.03 s in the test.
Skipping the second breaks `order/skipped`, a 503 breaks `overload/dropped`, and no later segment carries a marker. So no answer meets all three clauses.
A link up to 10% slower could be refused, but one measurement does not tell it from an adequate link that a busy server has slowed.

**Test.** `TestNewestSegmentOfABacklogIsInTimeOnALinkNearTheBitrate`, an expected failure for the link at the bitrate.
