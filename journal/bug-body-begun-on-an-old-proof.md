# A body was begun without the time to end it

**Found by** an independent, model-run [check of the promises](independent-check-of-ingress-and-access.md#each-violation), with seed 7023. Both holders were down. A viewer on twice the bitrate was redirected, and its new server reset the body after 1.2 s.

**Cause.** The newest segment is sent at any age, but its body must end 5.6 s after the proof, in case another has been saved since. A proof of 4.4 s leaves 1.2 s, and the choice did not compare that with the viewer's throughput.
That fits the record. It was reproduced in virtual time, and the run was not repeated.

**Fix.** If the predicted time and 0.4 s exceed what the proof leaves, the replica counts as stale for that viewer, which is redirected or gets 503 `stale-replica`. A later deadline would break the freshness promise, and a hold would leave the viewer without its segment beyond 6 s.

**Cost.** A viewer that lacks a segment is given up earlier than at 4.5 s: at a proof age of 4.2 s on twice the bitrate, and of 3.2 s on the bitrate itself. Faster links are unaffected.

**Test.** `TestBodyThatAnOldProofLeavesNoTimeIsNotBegun`.
