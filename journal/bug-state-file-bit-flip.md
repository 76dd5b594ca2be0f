# One flipped bit in a state file fenced the whole cluster

**Found by** an independent, model-run test of ingest, at 074a7c2.

**How it showed.** One digit of the writer ID in a stopped server's `etcd-position.json` changed. Its start fenced an intact etcd, so no broadcast started and no takeover succeeded.

**Cause.** Any valid JSON counted as evidence of a loss.

**Fix.** Every state file ends with a line that has its CRC-32C. A server ignores a damaged file and logs that. A damaged `private-streams.json` stops that server's start, as invalid JSON did.
Files without the line still open.

**Cost.** 074a7c2 cannot read the new files, so a downgrade must delete `private-streams.json`.

**Test.** `TestNoFlippedBitChangesThePosition` flips every bit of the file.
