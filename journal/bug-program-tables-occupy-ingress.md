# One SRT caller's program tables took all processors or 1 GB

Found by an independent, model-run test of unusual input.

## Symptom

Changes of one PMT among 252 others with 810 tracks each kept goroutines busy long after their connections had closed. Sections that never ended retained all their packets.

## Cause

Each change merged the tracks of all programs. The packets of an incomplete section had no bound, and stayed after the PAT had dropped their PID.
The SRT receiver checked its close only between batches of 4 MiB, and had no limit on its rate.

## Fix

The tables keep only the PIDs of the latest PAT, 32 packets of each incomplete section, and 512 programs and tracks in all. `bitlark publish` and the servers' inspection share them.
The receiver checks its close at each datagram, and closes above 25 MiB/s, which is RTMP's limit. Eight such connections now cost 4 s of CPU time in all, and 564 MB of sections 5 MiB.

Servers also recover from a panic in each function that inspects an upload, because both holders inspect the same bytes.

Cost: tracks beyond the 512 are ignored. `bitlark publish` still passes their packets on.

## Tests

`TestProgramTablesRetainABoundedState` and `TestPanicFailsOnlyTheInspection`.
