# A takedown just after a restore left the window

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The takedown got 204, but segments above number 2,001 still got 200.

**Cause.** A backup never learns of a higher ceiling, and its record may be the one that a restore keeps. The takedown closed only the numbers up to that ceiling.

**Fix.** A takedown closes all epochs and numbers up to the generation's floor. So does the unresolved range of a restored record. Announcing each ceiling
to the backup would not suffice, because the message may be lost.

**Test.** `TestRestoreKeepsNoRecordOfAClosedEpoch`.

## Holders passed the window on

Another model-run test took a stream down within 315 s of a restore. A server without etcd then still served every segment from before the restore: the holders keep
those whatever the record says, and checked the takedown only on their public port. Reads between servers now check it too, and a takedown deletes those segments.

**Test.** `TestServerThatMissesATakedownGetsNoSegmentFromBeforeARestore`.
