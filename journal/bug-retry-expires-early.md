# After a restart, a retried upload expired 265 s after its first acknowledgement

**Found by** an independent, model-run test of ingest. An upload was saved but its response lost, both holders restarted, and the retry got
200 after 70 s. The segment answered 410 from 265 s after that.

**Cause.** Retries may at most double the retention. That limit was counted from `savedAt`, which is a lower bound for freshness, and is set
300 s into the past for an entry of unknown age. Segments that a witness returns after a jump had the same fault.

**Fix.** Each entry has its own limit: one retention after the expiry that it first got in this process.

**Cost.** None measured. A retry after a restart can keep a segment on disk for up to 630 s from that restart.

**Tests.** `TestRetryAfterARestartGetsAFullWindow` and `TestRetryAfterAJumpGetsAFullWindow` in `internal/ingest`.
