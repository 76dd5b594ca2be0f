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
round trips, one encoder that restarts every 6 s kept the drain from ever ending. The checks now run concurrently, accept a later epoch, and stay valid
for 3 s. Keeping them for good, as 074a7c2 did, would miss holders that fail during a long drain.

**Cost.** Segments that no record names are not copied, so the drain waits up to 315 s for them, and SIGTERM exits with status 1 after `drain-timeout`.

**Open.** Nor are they repaired after a disk loss, because no holder knows of them (`TestSegmentThatTheRestoredRecordLacksIsRepaired`, an expected failure). No
fix was tried. A restore now waits for a stream's former servers, so within the window this needs holders that were removed and then return.

Other fixes changed the set-up of two reproductions. A jump needs voters, so a copy of the first waits 5 s after it adds servers. A restore waits for former
servers, so a copy of the second removes them. Both copies pass with this fix, and fail at 074a7c2.

**Tests.** `internal/ingest/drain_test.go` and `test/e2e/drain_restore_test.go`.
