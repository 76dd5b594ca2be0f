# A wiped witness that restarted once more closed an unresolved range

**Found by** an independent, model-run test of ingest under faults.

**How it showed.** Both holders returned with empty disks, a new broadcast saved a segment, and one holder restarted with its disk. Fetches of the lost, acknowledged segments changed
from 503 to 410, and their retries from 503 to 409, which tells a publisher that they were never saved.

**Cause.** A restarted witness reported data if its log had any entry of the stream, also one that it had written after the loss. The owner then accepted the other empty disk as the last witness.

**Fix.** Each entry records the epoch for which the server stores it, in `holder_epoch` of its metadata. Only an entry for the queried epoch or an earlier one shows that the disk has survived.

**Rejected.** Comparing the segment's own epoch needs no new field. But an emptied disk also receives segments of that epoch from a retried upload, and of earlier ones from a former holder. Both closed the range in the simulation.

**Cost.** A few bytes for each entry. 074a7c2 ignores the field, and its entries count with the epoch of their segment. A witness that still runs 074a7c2 has the bug.
If neither witness has an entry from before the jump, the range answers 503 for the whole 315 s.

**Test.** The three cases of `TestWipedWitnessDoesNotCloseARangeAfterAnotherRestart` fail without the fix.
