# A restore dropped the newest segment, and its retry got a second number

**Found by** an independent, model-run test of the core at 557202e. In both cases all nodes crashed just after the segment's exposure, and etcd was lost and restored.

| Case | Cause | Fix | With real processes afterwards |
|---|---|---|---|
| A takeover had acknowledged it. No server lost its disk | Only an ordinary save wrote a [receipt](bug-retry-around-a-restore.md). The new record reached `held-streams.json` up to 0.5 s later | A holder writes a receipt for each entry that a new epoch shows to be saved. The acknowledgement waits for the owner's | 200 and the same number, with servers that start before or after the restore |
| The backup had delivered it, and lost its disk. The owner had not yet heard from the backup | The owner's tail report omitted the entry without a receipt, and still counted as proof that higher numbers were unused | Such a report proves nothing, like one that omits a damaged entry | The retry gets 503 instead of a second number. With both disks it keeps its number |

**Cost.** The acknowledgement after a takeover waits for one more sync. In the second case the broadcast ends with a jump, also if the entry had never been exposed.

**Still open.** In the second case a fetch gets 503, although the owner has the bytes. `TestRestoreKeepsASegmentThatOnlyALostBackupHasDelivered` is the expected failure, and checks the retry.

**Why the owner cannot serve it.** In another execution the backup never got the segment, took over, and saved other bytes under that number with a third server. If those two lose their disks, or stay away, the owner has the same state.
Serving its entry would then give the number two contents. Not built: a backup that delivers only after the owner's receipt, which adds a round trip and a sync to each of its deliveries.

**Test.** `TestRestartedOwnerServesTheSegmentOfATakeoverAlone`.

## The owner's disk is lost too

**Found by** an independent, model-run test of that fix. All nodes crashed within 150 ms of a takeover's 201, and the owner lost its disk. After the restore, fetches got 503 and the retry a second number, in 2 of 2 runs.

**Cause.** The new backup had the bytes, but had not entered the epoch, and so had no receipt.

**Fix.** That acknowledgement is deferred until a heartbeat finds the epoch open on the backup. Both runs then gave 200 and the same number. The test is `TestRestartedBackupServesTheSegmentOfATakeoverAlone`.

| Other attempt | Result |
|---|---|
| Every request waits for the epoch's first heartbeat | Passed the real case once, but delays the start of each broadcast |
| The tail's upload waits at the head of the queue | Passed it 3 times, but blocks later uploads, and failed seed 3 of `TestOverloadStartsNoTakeoverStorm` |

That test has 20 fixed seeds. With 400, it failed 4 before any change, 2 with the first attempt and 5 with the second, so any change of the message order can fail it. The fix passes the 20, and was not run with 400.

**Cost.** By reading, one round trip to the backup, or a `pingInterval` more if the ping precedes the activation.

**Still open.** The heartbeat does not wait for the sync of the backup's receipt. Withholding it was not tried, because a slow disk would then delay proofs and start failovers.
`TestRestartedBackupWithASlowDiskServesTheSegmentOfATakeoverAlone` is the expected failure.

## Open: the jump also ends a running owner's broadcast

The same test found that the first fix's jump needs no narrow timing. If the backup loses its disk during a fence, the owner keeps one pending entry until the restore restarts it. Uploads then got 503 `broadcast-interrupted` in 2 of 2 runs, where 557202e continued.
That owner has the state of the second case above, so continuing would bring back the second number. No other fix was tried. `TestRestoreContinuesABroadcastWhoseBackupHasLostItsDisk` is the expected failure.
