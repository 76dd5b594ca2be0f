# Saves never recovered from a partition of 10 s

**Found by** an independent, model-run test of the limits at 03ac1ae5. About 2,000 broadcasts were steady at two thirds of three cores. After a region's partition of 10 s, no save was timely again.
An earlier observation, 5 million reads of records in a CPU shortage, had the same feedback.

**Cause.** One mutex ordered all events of all streams. A connection has one reader, so it got one message for each round of about 3,000 waiting goroutines, and healthy partners looked silent.
Silence started reads, takeovers and repairs without a limit. Late uploads added hedges, lookups and TLS handshakes.

**Fix.** Events run by priority, each reaction has a budget for the process, and a full server refuses new broadcasts. [The decision](save-overload.md) has each step's numbers.

**Tests.** `eventqueue_test.go` and `overload_test.go` in `streamlog`; `budget_test.go` in `ownership`, `transport/peer` and `directory/agent`; `publisher_hedges_test.go` in `client`;
`TestServerThatRefusesAStartGetsNoFurtherOne` and `TestOriginChecksItsDiskOnceAtATime`. `BenchmarkSaveRecovery` measures the recovery.

**Cost.** See [there](save-overload.md#costs).
