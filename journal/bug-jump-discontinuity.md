# A jump of the numbers had no HLS discontinuity

Found by an independent, model-run test of the connectors.

After the loss of both holders, the new broadcast's first segment had no `EXT-X-DISCONTINUITY`, or the discontinuity sequence fell and `init-1.mp4` changed its bytes. The new owner knows only the tail from
the start of the lost epoch. It reused that epoch's counts, and in a first broadcast it had no previous number, without which the playlist omitted the tag.

The count now rises by the size of the jump, which no lost segment can have exceeded, and the tag no longer needs a previous number. A restore jumps by the clock in microseconds.
There the count rises by the seconds, because some playlist parsers accept only 32 bits. That bound holds for streams with less than one discontinuity a second on average.

Tests: `TestDiscontinuityCountRisesAcrossAJump` and `TestSegmentAfterAJumpFromAnUnknownTailHasATag`.

**Open.** A later model-run test saw a session's target duration fall from 9 to 3, when it changed servers after the loss of both holders. Neither the new server nor the player's URL has the
earlier value. [Its entry](bug-target-duration-falls.md) has the attempt.
