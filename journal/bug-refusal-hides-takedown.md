# A refusal hid a takedown

**Found by** an independent, model-run test with a round trip of 200 ms, in which 10 of 18 resumes at drained servers got `no-capacity`.

**How it showed.** With the directory node paused, 24 of 24 resumes of a taken-down stream got `no-capacity` at a drained server, and 16 of 24 got `stale-replica` at a serving one. Without the pause, all got 410.

**Cause.** A server consulted its own takedowns only after a directory node had confirmed that the stream was offline.

**Failed attempt.** With 851bd30, a server answered 410 instead of a refusal if a takedown covered the viewer's last segment. An independent, model-run test then got 410 from a drained server
while a new broadcast was live, and 200 for the same request elsewhere, in 2 of 2 runs. The commit is reverted.

**Result.** Without a directory node, such a server cannot tell whether a new broadcast has begun. Its 503 delivers no segment and makes the viewer ask again, so it stays.

**Test.** `TestResumeAfterTakedownIsRefusedAtADrainedServerWithoutADirectoryAnswer`.
