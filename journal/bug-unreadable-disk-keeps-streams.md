# A disk that failed reads kept its streams

**Found by** an independent, model-run test of the core.

**How it showed.** One holder's disk returned EIO for reads and accepted writes. It reported `disk-fault` and stayed the backup. After the owner's crash, 29 and 52 of 61 acknowledged segments got 503.

**Cause.** A read fault was only reported. The repair wrote each unreadable entry to the same disk, where it counted as a copy until the next scrub.

**Fix.** A server reports the fault in `Prepared`, and is the last choice for every epoch. A holder with the fault tries every 10 s to replace itself with a working disk.
Its copy as a former holder no longer suspends a repair's deadline.

| Option, by reasoning | Result |
|---|---|
| Refuse epochs, as after a failed write | Two servers could start no broadcast, and the repair that heals a bad sector would stop |
| Accept any successor | Two faulty holders of three servers would exchange the stream without end |
| **Last choice, and a handover only if it leaves fewer faulty holders** | Chosen |

**Tests.** `TestHolderWhoseDiskFailsReadsIsReplaced`, `TestReadFaultsWithoutASuccessorStopNoBroadcastAndCauseNoFurtherEpoch`. On processes, the stream moved within 10 s, and all 61 segments got 200.

**Cost.** One failed read moves all streams of a server. The fault ends 30 s after the last failed read, so a server whose log has emptied gets streams again, until the scrub reads one.
