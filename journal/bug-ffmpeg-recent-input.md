# An unnamed restart on a recent input gets a killed run's section

**Found by** an independent, model-run test of the connectors. It is open.

**How it shows.** Run A plays an input. Run B plays another, and is killed after its first file. Run C repeats A's input within seconds. C loses its first files, and the others are saved with B's
initialization section: 5 of 24 real streams. No node fails. Named runs are not affected. At 074a7c2, 4 streams had one wrong or misplaced segment and recovered.

**Cause.** C's first files equal A's, so they can be repeated requests, and have no claim to their successors. The first successor that is on B's pace continues B.

**Attempt.** A listed copy that has come since the current run's newest file claims a successor that is a copy too. With its section, a first file also claims an early one.
Failing seeds fell from 115 to 15 of 600, and real streams from 5 to 2 of 24. In the rest, only C's first file is a copy. It came too late for an independent test.

**Test.** `TestRestartOnARecentInputDoesNotGetTheSectionOfAKilledRun` is an expected failure.
