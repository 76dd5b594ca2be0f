# Copies from before a restore were not repaired once their record was usable

**Found by** a model's reading of the code, and then reproduced on real processes.

**How it showed.** After a restore one holder was away, so the record was provisional, and two other servers got copies of the window. Both holders then returned with empty disks.
The two copies were lost 65 s apart, and all four segments answered 503 within their window.

**Cause.** A server stopped copying a segment as soon as a usable record covered its number. Holders fetch only from each other, from former holders and from witnesses, so nothing used those copies.

**Fix.** A server leaves a segment to the holders only if the record names that server as one of their sources for it. Otherwise it keeps the segment on two servers, as it does without a record.

**Cost.** Copies that were made during the wait for former servers are now repaired until they expire, also if the holders have the segments. A restore without such a wait copies nothing more.

**Tests.** `TestCopiesOutsideTheRestoredRecordStayOnTwoServers` and `TestRestoreCopiesNoSegmentThatItsHoldersRepair`. The reproduction kept all four segments through three such losses, in one run.
