# An ffmpeg run that started during a fence got 429

Found by an independent, model-run check. The run never restarted, but its files got 429 `restarts too often`, and it saved nothing until about 6 s after the restore.

| Cause | Fix | Test that fails without it |
|---|---|---|
| Each write that etcd refused counted against the encoder's limit of writes | A refused write returns its tokens. One that has timed out still counts, because a slow etcd may apply it | `TestOnlyRefusedWritesAreExemptFromTheRateLimit` |
| The limiter also fails for a request whose deadline has passed, which was reported as 429 | That request gets its timeout, so 503 | `TestRequestPastItsDeadlineIsNotRefusedForItsRate` |

**Wrong guess.** That the first cause was the only one. With its fix alone, 8 of the test's 120 files still got 429. The delay after a real restore was not measured again.

**Still open, and a replaced test.** The first test sent 120 files through a fence of 200 s, and depended on the order of two timers. Without the fix it failed in 46 of 100 runs, and with it in at least 5 of 1,000.
It had been committed after 10 runs with the race detector, although a longer repetition without that had failed. Those 5 are probably the instant between a deadline and the end of its context, in which the limiter still fails.
The test that replaces it sets up both states directly, and the second is an expected failure. To fix that, classify the limiter's error by the deadline after the call.

## Two known issues that stay open

By reasoning; neither change was built.

- **The successor of a lost file.** A wait of 2 s less the save time meets promise 6, but refuses a predecessor that arrives in the removed interval, which is saved today.
  An acknowledgement before the numbering would avoid both, and needs a change of the log.
- **The first file in an etcd outage of 20 s.** A file's 15 s must end before a directory node sends it to another server, and `TestFirstFilesAreRefusedWhileEtcdAnswersNoCall` asserts the 503 by then.
  A longer wait therefore needs either other timeouts at the directory nodes, or a response before the save.
