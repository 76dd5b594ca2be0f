# A window that survived only as an interim copy stayed on one server

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** In an etcd outage the backup crashed, an [interim copy](interim-copies.md) was made, and then the owner crashed. 75 s after etcd's return the window had one copy, and no metric showed that.
A crash of that server made acknowledged segments get 503, and its drain timed out.

**Cause.** A repair asks only the servers of the record, and skips unresolved ranges. Only a holder offered its entries. A drain waited for the end of any unresolved range of which it had an entry.

**Fix.** A server with saved entries that no repair would fetch offers them to both holders. They fetch those of an unresolved range, and others once their repair has failed at all sources.
While neither the holders nor the source of the copy accept, it offers them to another server after 15 s. Such a copy keeps its expiry, because two servers could otherwise renew it for ever.
A drain ends once both holders list the entries.

| Option, by reasoning | Result |
|---|---|
| The copy reports its tail, and a new epoch closes the range and lists its server | It changes the rules of resolution, and does nothing without etcd |
| The holders read the hints in etcd, and repair from those servers | A poll for each stream, and again nothing without etcd |
| **Offers, as for the first copy** | No new message, and no change of a record |

## The same for a former holder

An earlier test had seen parts and segments with one copy for over 60 s under overlapping faults. That run was not repeated, so its cause is not known.
Seeded schedules of up to four overlapping crashes, with fences and busy links, look for the symptom. Before the fix, 3 of 100 left one copy after a minute.
With the fix above, 7 of 3,000 did. In each, both holders were lost in a fence, and a former holder had the last copy.
A former holder now offers its entries too, while etcd fails or a forced failover is overdue. None of the 3,000 schedules fails.

## A regression

The first version failed one of the long run's schedules with parts. After a restore, two servers fetched an offered entry that they already retained. The next epoch excluded it, and its deletion removed the retained entry from both logs.
The guard of that deletion compared objects, and now compares keys (`TestOfferedEntryOfAnEarlierGenerationStaysInTheLog`).

**Tests.** `TestNewHoldersFetchAnInterimCopy`, `TestLostInterimCopyIsReplacedUntilItExpires`, `TestDrainOfTheOnlyInterimCopyHandsItOver`, `TestFormerHolderCopiesItsWindowIfBothHoldersAreLostInAFence`
and `TestRemainingSegmentsHaveTwoCopiesAMinuteAfterOverlappingLosses`. On processes, the reported case passes for a live and an ended broadcast, and the drain after a removal and after a restore (one run each).

**Cost.** Up to three offers a second for each such stream, until its entries expire. Both holders may fetch from the one server.
A former holder notices the failure of etcd only at its next read, which can be 30 s later. Its copy then has about 13 s, by reasoning.
