# A partitioned region released all of its viewers at once

**Found by** an independent, model-run test of limits and overload.

**Symptom.** With 65% of spare packet rate, a region's partition of 10 s caused hundreds of violations and 50,000 retries in all regions. 61c0118 had none, and under 200.

**Causes.**

1. `getReleaseAge` returned 2.5 s for every viewer of a server that had detected a partition. Their handshakes filled the network's queue.
2. A 204 then came after a hold of 2.1 s and a round trip of over 0.4 s. So each viewer in any region whose segment was late dialed up to four nodes.
3. Proofs waited in the same queue. Their servers redirected or refused, and each viewer tried its standbys, which were as stale.

**Fix.** Admitted viewers are spread from 2.5 to 4.5 s, and joins are still redirected at once. A server measures the queue (`replica.Hub.GetQueueDelay`). Behind one, it counts the hold from the previous response,
spreads the rest of an evacuation over 6 s more, and moves no viewer back to its region. Its refusals for a stale replica have `"general": true`, after which the Go viewer stays, for four refusals at first.
A budget lets at most an eighth of a server's viewers leave stale replicas at one instant.
[The measurements](packet-queue-recovery.md) have each step.

**Tests.** `TestPartitionedRegionSpreadsTheReleaseOfItsViewers`, `TestHoldBehindAQueueCountsFromThePreviousResponse`, `TestServerThatSharesTheCauseOfItsStaleReplicaKeepsItsViewers`,
`TestStaleReplicaRedirectsOnlyABudgetOfViewersAtOnce`, `TestViewersReturnToTheirRegionOnlyWithoutAQueue`, `TestViewerRepeatsAGeneralRefusalAtItsServer` and `TestQueueDelayShowsAQueueButNoFailure`.
`TestPartitionedServerSendsItsViewersToTheirStandby` required the release at exactly 2.5 s, and now accepts the spread.

**Cost.** A partitioned server's viewers leave 1 s later on average, and up to 2 s. Behind a queue some get a refusal, and leave up to 6 s later still. If only one server is congested or saturated, its viewers leave after four refusals instead of two.
