# Large stream records could fail a whole batch of etcd writes

**Found by** an independent, model-run review at 074a7c2, by reading. It has not shown on a running cluster.

**Cause.** Batches were limited to 32 writes, whatever their size. etcd refuses a request above 1.5 MiB, so records of about 50 kB would have failed other streams' takeovers,
and half that size their write-back.

**Fix.** A write also counts by its bytes, and a batch has about 1 MiB at most. It cost nothing.

**Test.** `TestLargeRecordsDoNotFailTheirBatch`.
