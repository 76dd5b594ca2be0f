# A takeover's tail waits for the backup's receipt

**Problem.** The owner acknowledged the segment that a takeover had copied at the backup's first pong, while the backup was still writing its receipt.
After a power loss, that disk alone did not show that the segment was saved ([the report](bug-restore-drops-tail.md)).

| Option | Result |
|---|---|
| Withhold the pong | A slow disk would look like a dead server |
| Omit `saved_number` during any receipt | False proofs at fault seed 246 of the prototype: the owner needs that number to commit its pending segment |
| Omit it only while the tail is the record's own | Chosen. It needs no new field |

Two additions followed from reading the prototype. A failed write of the receipt also ended the wait, so the backup now withholds the number until it has repeated the write.
And the first pong can precede the receipt, which would add a ping interval of 500 ms to a failover, so the owner pings at each tick while a request waits.

**Cost.** That one acknowledgement waits for a sync on the backup, and up to a tick of 100 ms and a round trip. About 35 more lines without tests.

**Tests.** `TestRestartedBackupWithASlowDiskServesTheSegmentOfATakeoverAlone`, which was an expected failure, and `TestRestartedBackupWhoseReceiptHasFailedServesTheSegmentOfATakeoverAlone`.
