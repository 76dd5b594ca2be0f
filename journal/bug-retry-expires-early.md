# After a restart, a retried upload expired 265 s after its first acknowledgement

**Found by** an independent, model-run test of ingest. An upload was saved but its response lost, both holders restarted, and the retry got
200 after 70 s. The segment answered 410 from 265 s after that.

**Cause.** Retries may at most double the retention. That limit was counted from `savedAt`, which is a lower bound for freshness, and is set
300 s into the past for an entry of unknown age. Segments that a witness returns after a jump had the same fault.

**Fix.** Each entry has its own limit: one retention after the expiry that it first got in this process.

**Cost.** None measured. A retry after a restart can keep a segment on disk for up to 630 s from that restart.

**Tests.** `TestRetryAfterARestartGetsAFullWindow` and `TestRetryAfterAJumpGetsAFullWindow` in `internal/ingest`.

## Holders that missed the retry

A further model-run test got 410 from 282 s after the first acknowledgement. Reading then found the second form.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A former holder becomes the owner again after a retry | It had kept its copy with the first expiry, and its backup followed it | A server that was no holder of the previous epoch restarts its timers, and takes the expired number from the record. A jump uses only a holder's expired number | `TestFormerHolderThatReturnsKeepsARetriedUpload` |
| The owner acknowledges a retry while it is cut off from its backup, which then takes over | The message that extends the retention had no confirmation | A retry that is over 15 s late waits for the answer to a later ping | `TestLateRetryIsAcknowledgedOnlyOnceTheBackupKeepsItsSegment` |

The reproduction of the first then got 200 until 298 s, in one run.

**Cost.** A returning holder keeps its old segments for up to 315 s more. A late retry takes up to 100 ms and a round trip longer, and gets 503 while the stream has no working pair.
