# A partition lets new viewers pass displaced ones (partly open)

**Found by** reasoning, and reproduced in virtual time: one directory node refuses a displaced viewer, and nodes that cannot hear it admit a new one a second later.

**Cause.** The admission hold is a message, and went only straight from the node that set it.

## A cut between some nodes: fixed

Each directory node now relays the holds that it has first-hand, marked so that they go no further. A hold passes if any directory node reaches both sides. Relaying without a limit was not built:
each transit lengthens a hold, so one could circulate for ever.

**Cost.** While a hold exists anywhere nearby, every directory node sends its subscribers messages: at first up to four a second for each held region, and [now](bug-cpu-shortage.md) about one in 2 s. 074a7c2 ignores the relayed holds.

**Test.** `TestAdmissionHoldPassesACutBetweenTwoNodes`.

## A complete partition: no fix exists

Take two executions in which region A falls silent for region B. In one, A has lost power, and its viewers need B. In the other, A runs and refuses a displaced viewer. B receives the same messages in both,
and must refuse new viewers only in the second. A cannot help: it has no capacity, and cannot know that B has any.

Answering 503 in both means that a region's new viewers are refused everywhere for as long as any node that could refuse its displaced viewers is silent. That is any directory node of 17 regions, so one
crash would stop all of their joins until an operator removed the node. etcd's leases do not shorten that, because a node without one still answers viewers. Each server keeps 9% of its capacity for displaced viewers instead.

A second model-run reading confirmed this, with one more premise: the displaced viewer reaches only A. Otherwise a redirect to B would be a message.

**Test.** `TestAdmissionHoldReachesADirectoryNodeAcrossAPartition`, an expected failure.
