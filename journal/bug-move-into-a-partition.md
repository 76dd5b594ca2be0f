# A viewer was moved into a partition, and refused there

**Found by** an independent, model-run [check of the promises](independent-check-of-ingress-and-access.md), with seed 7012.

**Symptom.** A server redirected an admitted viewer into a region that had been cut off 0.5 s before. The cluster was full, and the viewer was refused for at least 4 s.

**Cause.** A planned move's reservation lasts 8 s, and its source cannot know of a partition that has just begun. The target had no proof for the first body, and treated the viewer as its own: it chose another server, or refused.
The viewer still had its slot at the source. The record has no reason for the redirect, so this is the only sequence that we found to fit it, and the run was not repeated.

**Fix.** A target that cannot serve a moved viewer, and has not yet answered it, redirects it to the source. That cancels the move, as after a failed connection.

**Tests.** `TestTargetThatIsCutOffDuringAMoveSendsTheViewerBack`, and `TestResumeAtTheTargetOfAMoveIsNotSentBack` for a viewer whose source has failed.

**Cost.** If the source is stale too, the viewer has one more redirect.

## A target that answers first

A target that has just been cut off still has a valid proof, so it often sends a 204 or a segment. It then took the viewer for its own, and released it to a standby, which a full cluster refuses.
Its notice to the source was lost in the partition, so the source still had the slot. This was found by reading, and reproduced in virtual time only.

A stale replica that has had no proof since a moved viewer's arrival now redirects it to the source, once, unless that is in the same partitioned region. If the notice has arrived after all, the source treats the viewer as displaced.

**Cost.** Each slot has 40 bytes more. **Tests.** `TestTargetThatAnswersFromInsideAPartitionSendsTheViewerBack`, `TestTargetThatFailsAfterAMoveDoesNotSendTheViewerBack`.
