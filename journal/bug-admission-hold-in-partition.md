# A partition lets new viewers pass displaced ones (open)

**Found by** reasoning, and now reproduced in virtual time: one directory node refuses a displaced viewer, and another that cannot hear it redirects a join a second later.

**Cause.** The admission hold is a message, and cannot cross the partition.

**Why no fix exists.** The second node sees the same as if the first had stopped. To be safe it would have to refuse all joins whenever any directory node of 17 regions is silent,
but a paused directory node must not stop joins. Each server still keeps 9% of its capacity for displaced viewers.

**Test.** `TestAdmissionHoldReachesADirectoryNodeAcrossAPartition`, an expected failure.
