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
