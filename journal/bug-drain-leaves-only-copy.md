# A drain reported success while the server had the only copy

**Found by** independent, model-run tests of the operator's tools, in three forms:

| Trigger | Cause |
|---|---|
| A former holder returns after a jump, and is drained at once | The drain asked the holders whether they missed a segment. They do not count an unresolved range, and a stream that had passed was never checked again |
| A server serves segments from before a restore that no record names | The drain looked only at the record's window |
| etcd is restored during a drain | The server started again without its drain. It saw the stop request before its registration, and exited with status 0. A drained server returned to service |

**Fix.** The drain starts from what the server stores. Both holders must list each of those segments, for all streams in one round. A witness that has not
reported, a server that has agreed to hold the next epoch, and segments that no record names block it. The drain and its deadline belong to the
process, not to one run of the server.

The third form had a second cause, found by reading: after a restore the roster is empty for a moment, and SIGTERM does not wait if fewer than two
other servers remain. Servers that were in service in the last 315 s now count, unless they have been seen draining.

The first version of this fix needed one sequential round without a new epoch in any stream. A further model-run test showed that with 100 streams and 80 ms
round trips, one encoder that restarts every 6 s kept the drain from ever ending. The checks now run concurrently, and accept a later epoch.

Other fixes changed the set-up of two reproductions. A jump needs voters, so a copy of the first waits 5 s after it adds servers. A restore waits for former
servers, so a copy of the second removes them. Both copies pass with this fix, and fail at 074a7c2.

## Later finds

Reading found the first and the third. Each test failed before its fix.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A new holder dies within 3 s before the drain ends | A passed check outweighed failed ones for 3 s, because holders failed it during each change of epoch | A holder passes also while it is sealed, and all streams must pass in one round | `TestDrainWaitsForANewHolderThatFailsAfterItsCheck` |
| Segments from before a restore that no record names lose a disk | No holder knows of them, so nothing repaired them | Each server that has them copies them to the first two servers that accept, in an order that all servers share. A drain waits for those copies, not for the expiry | `TestSegmentThatTheRestoredRecordLacksIsRepaired`, `TestDamagedSegmentThatTheRestoredRecordLacksIsRepaired`, and the simulation's rollback schedules |
| A coordinator pauses for over 10 s before its swap, and names a server that has drained meanwhile | The drain waits only 10 s for a swap, and no time bounds a pause. The drained server then stored the second copy of new segments | A draining server that becomes a holder seals at once | `TestDrainedServerSavesNothingAfterALateSwap` |

Adding the returned segments to the record was not built: it would have to lower the expired number of a running epoch, which every holder assumes to rise.

**Cost.** Such segments can be on four servers. Their copies reserve no bandwidth and evict no viewer, and 074a7c2 accepts none. Without two other servers that
accept them, a drain still waits for their expiry.

**Tests.** `internal/ingest/drain_test.go` and `test/e2e/drain_restore_test.go`.
