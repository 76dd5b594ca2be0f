# The race detector crashed in a synctest bubble, and two tests of ffmpeg's uploads failed now and then

**Found by** about 200,000 repeated runs of single tests outside `test/e2e`, on four busy cores. A third had the race detector. Most others ran on a runtime with the same random scheduling, which is several times faster.

## Crashes of the race detector

**How it showed.** The test binary of `placement/directory` ended with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`, or with a segmentation fault in `time.AfterFunc(0, ...)`.
[Go's issue 78156](https://github.com/golang/go/issues/78156) reports such a check failure under synctest.

**Cause,** from the source of Go 1.26.8. All timers of a bubble run with one context of the race detector. A timer that has already expired runs on the thread of the goroutine that starts or reads it, so two threads can use that context at once.
An instrumented runtime showed where the tests have such timers: four in each dial of `bufconn`, one in each past deadline of its connections, and one in each `timing.SleepFor` without a duration.

**Fix.** `peertest` serializes the first two. `timing.WaitForChange` starts no timer for a timeout of at most 0, and returns the same result. The directory's fake of etcd now uses it. No assertion has changed.

| Processes that run two tests of refused starts six times each | Crashes |
|---|---|
| Before | 6 of 113 |
| Serialized dials and no timer in `WaitForChange`, beside those runs | 0 of 110 |
| Also serialized deadlines | 0 of 253 |

**Still possible.** The directory's heartbeats and hold updates still start expired timers, about 3% of that package's former count, and any such timer can meet one that the bubble runs itself.
`GOMAXPROCS=1` should exclude that, but the tests would then run nothing in parallel.

## Two tests in `hlsupload`

| Test | Failed runs with the race detector | Cause | Change |
|---|---|---|---|
| `TestExpiredFileDoesNotExtendTheDeadlinesOfOtherFiles` | 30 of 500, then 0 of 1,000 | A file's goroutine ends just after its response, and `WaitForFiles` then added a poll interval of 100 ms | `synctest.Wait` before the poll |
| `TestFileContinuesWithTheServiceThatFollowsARestore` | 1 of 256 | It read the fake's record without the lock, while `removeBlockedIndexes` wrote it | It reads under the lock |

The first still detects the bug that it guards as often as before: in 144 of 300 runs without that fix, against 145.

## Not settled

- `TestEachStackServesEveryRaidViewer` failed 1 of 10 runs beside seven other test processes on the four cores: for 30 s, no entry list had both servers. The list omits a degraded or slow server, which is the likely cause. The nodes' logs were not kept.
- `TestDeliveryAndRefusalAllocateLittle` measured 910 bytes instead of at most 700 in one repeated run. It counts the allocations of the whole process, and is not built with the race detector.
