# Third review of the limits, replaced tests and checkers

An independent, model-run check of the changes since 7eda48ec, by a model that wrote none of them. It follows [two earlier ones](review-of-limits-and-replaced-tests.md).
Figures are from virtual time, except those of etcd. The designs below are by reasoning, and none was built.

## Limits

| Limit | Verdict |
|---|---|
| 315 s of 503 after the loss of both holders | **Not proved.** A known issue again |
| A missing ffmpeg file delays its successor | **Not proved.** A known issue again. With a save of 100 ms, the successor of a lost file takes 2.1 s |
| ffmpeg's first files without etcd | **Proved only for an outage that fills the disks.** One file is lost in an outage of 20 s, and all with swaps of 3.5 s. Two known issues |
| Five servers of a lease group | Holds, with the promises as its premise: a design that stops them also stops a stream that must play today |
| A rise in bitrate, now named in promise 5 | Holds, as in the second review. No other sentence of the promises became weaker |

**The two holders.** The proof shows that some set of nodes can be lost with all knowledge of an upload. The dropped attempt gave the 409 after 11 s, and lost because paused voters stalled the saves.
An owner whose voters are slow could instead record in etcd that it saves without them. Without both, a pair already saves nothing. With no such record, the voters know every upload.

**The missing file.** A wait of 2 s less the save time meets the bound for a lost file, and keeps each file that any design can keep within that bound. Today's wait loses the file and misses the bound too.
The proof also assumes that an acknowledgement needs a number. ffmpeg reads none, so a file could be acknowledged once two servers have stored it.

## Fixes and their tests

| Change | Verdict |
|---|---|
| Signed keys | The test fails without the fix. **It had dropped the failing case of an unsigned key,** which every key of an earlier release is. Now a known issue |
| Starts of an external etcd | Both tests fail without their fixes. **The start behind a proxy was only in the journal.** Now a known issue, whose test renews the lease instead of running a proxy |
| Two runs with swaps of 10 s | As strict as before, but the owner's swaps were never delayed. The new expected failure delays them |
| Parts behind a hanging proxy | Stricter. The author's 2 drops in 400 runs did not recur: none in seeds 0 to 99 (800 runs), in seeds 0 to 599 with 60 parts (2,400 runs), or with 40 consecutive hanging requests |
| An opened broadcast's first segment | Stricter, by reading: an earlier outage, three segments, and 1.2 s instead of 30 s |
| Three tests of the retry policy | By reading, they follow the new rule, and still assert the exact attempts in flight |

## Checkers

These were read, and only the first was run.

| Change | Verdict |
|---|---|
| A failover's wait for etcd excuses parts too | The promises allow it. **But an outage of a directory node, a drain or a clock step also prolonged the excuse,** as it already did for segments. Only a fault of etcd does now |
| The frame that ffmpeg drops while its node fails | A new excuse, accepted because that frame is never sent. It covers single frames of that muxer, and does not check that they are keyframes |
| The holders of a first epoch stand for the snapshot | Within the promises' table. It would also excuse a broadcast that is placed on a server long after that has failed, which made the run invalid before |
| Arrivals in their own workers | No clause changed. Their streams get the tolerance of merged histories |
| The simulator releases partitioned viewers after 2.5 s | It follows the product's rule, but assumes that the partition is detected by then. Its figure is simulated on that assumption |
