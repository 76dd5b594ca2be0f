# A join can get the previous segment (open)

**Found by** an independent, model-run test: 7 of 50 joins at a third server, directly after the acknowledgement of a 1.5 MB segment, got its predecessor.
The newest segment follows in the next response, within the 6 s.

**Cause.** An acknowledgement does not wait for replicas, and a first body needs only a proof that is younger than 2.5 s.

**Not fixed.** Only a proof from after the request shows that no save has completed. Waiting for the next periodic one adds up to 0.5 s and the path from the owner to every join. Asking for one
costs a round trip to a holder through the tree of replicas, which a raid would have to share among its joins. Neither was built.

**Test.** `TestJoinGetsTheNewestAcknowledgedSegment`, an expected failure.
