# After both holders had restarted, expired segments counted as missing

**Found by** two independent, model-run tests, of ingest and of the whole code. After a restart of both holders of a broadcast with 3,600 expired segments,
each reported 3,609 unrepaired ones and reserved 70% of its link, a drain timed out, and expired numbers got 503. After a jump, the 16 newest real
segments waited behind 7,200 expired ones, and the next failure lost them.

**Cause.** The record's `ExpiredThrough` changes only with the epoch, and was on no disk. A fetch that failed at one source went to the end of the queue.

**Fix**, in three parts:

- A holder keeps its highest expired number in `held-streams.json`, and every answer to a repair fetch carries it. An owner adopts it only for numbers
  below all that it stores, because a retry may have extended their retention. A former holder reports the number from its time as a holder.
- A failed fetch goes to the next source at once. It goes to the end of the queue only after all of them.
- Segments can also be lost for real, or the state file can be. So segments that no source has reserve no bandwidth, and a drain asks for the
  segments that the server has, not for a complete window.

| Other place for the number | Why not |
|---|---|
| With each segment | An ended broadcast writes none, and its segments go on expiring |
| In the record | One write to etcd for each stream and interval, and it still lags by that interval |
| The lowest number on the disk | A disk may have lost entries |

**Cost.** A server with expiring segments writes `held-streams.json` up to twice a second; before, it did so once for each epoch. A log file can be removed
up to 0.5 s before that write. If both holders crash in between, the numbers that expired last answer 503 instead of 410 for 315 s. So do all
expired numbers of an epoch whose holders both ran 074a7c2 when they stopped.

**Tests.** `TestExpiredSegmentsAreNotRepairedAfterTheLossOfBothHolders` in `internal/ingest/ownership`, and
`TestSegmentThatNoServerHasBlocksNoDrainAndReservesNoBandwidth` in `internal/ingest`.

## An old disk

A further model-run test returned the owner with a disk from 370 s earlier. It then counted over 200 expired segments as unrepaired. An owner adopted a source's expired number only below all
that it stored, because a retry may have extended those. An entry from before the start now counts only if a retry has done so. The test is the case with an old disk in
`TestExpiredSegmentsAreNotRepairedAfterTheLossOfBothHolders`.
