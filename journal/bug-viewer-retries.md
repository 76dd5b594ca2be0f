# The viewer's retries sustained a packet queue

**Found by** an independent, model-run review of the design, which extended the model of a packet queue to 300 s.

**Symptom.** After a shortage of 6 s, the modelled viewers never recovered, even with three times the packet rate that they need. The test asserted only "over 10 s", which hid that.

**Cause.** No timeout followed the round trip. Each late response restored part of the budget, so every poll caused two more dials. The default transport doubled each one after 60 ms.

**Fix.** A response that is late together with all TCP handshakes extends the timeouts by twice its latency, until a response is in time. Only the first of several unanswered dials gets a second SYN, and no connection
is opened in advance. [A design that keeps every timeout](packet-queue-recovery.md#the-viewer) was built first, and was worse than no change.

**Tests.** `TestDialsBehindAQueueDoNotGrowWithItsDuration` and `TestViewerSendsOneSecondSYNWhileNoNodeAnswers`. `TestViewersRecoverInTimeBehindADeepPacketQueue` now runs for 300 s and fails without a recovery.
Its limit of 10 s remains an expected failure. The tests of the 4 s bound are unchanged.

**Cost.** If a viewer's server falls silent directly after such a response, the resume is later by twice that latency, and at most 30 s. A broken connection is still left at once.
