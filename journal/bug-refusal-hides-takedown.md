# A refusal hid a takedown

**Found by** an independent, model-run test with a round trip of 200 ms, in which 10 of 18 resumes at drained servers got `no-capacity`.

**How it showed.** With the directory node paused, 24 of 24 resumes of a taken-down stream got `no-capacity` at a drained server, and 16 of 24 got `stale-replica` at a serving one. Without the pause, all got 410.

**Cause.** A server consulted its own takedowns only after a directory node had confirmed that the stream was offline.

**Fix.** Before it refuses a viewer, it checks whether a takedown covers that viewer's last segment.

**Cost.** Such a viewer also gets 410 instead of 503 if a new broadcast has begun. It has to join again.

**Test.** `TestResumeAfterTakedownGetsTheEndAtADrainedServerWithoutADirectoryAnswer`.
