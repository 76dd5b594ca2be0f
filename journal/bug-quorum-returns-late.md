# etcd's quorum returned 5 s late if a member started just after the leader's crash

**Found by** an independent, model-run test of the operator's tools. It was a regression of the [longer check of a starting member](bug-write-back-never-ends.md).

**Cause.** The starting member checks the survivor with a linearizable read. etcd tests for a leader only when the request arrives, when the survivor still named the dead one. The read then waited for a quorum that needed the starting member.

**Fix.** The check polls the survivor meanwhile, and ends once that has no leader. A start one second later had always got that answer. The quorum returned after 1.6 to 1.8 s in four trials, against 4.9 to 5.8 s in eight.

**Cost.** Ten local reads a second during that check.

**Test.** `TestCheckOfAMemberEndsOnceThatMissesItsLeader`.
