# Duplicates of both holders gave two owners while the third server was down

**Found by** an independent, model-run review of the journal.

**How it showed.** In the simulation with three servers, one was down for a minute. Duplicates of both holders then took the stream over while the pair saved without etcd.

**Cause.** Only running servers were voters, and a record without voters has [nothing to wait for](duplicates-and-a-single-voter.md).

**Fix.** If no other server can vote, the record names one that is draining or has no lease. The rules for a single voter are unchanged: the pair needs no vote, and duplicates need that server's vote or removal.
Keeping only the previous voter would miss a failover, after which the stopped server is a former holder.

**Test.** `TestDuplicatesOfBothHoldersWaitForAServerWithoutALease`. It ran only in the simulation.

**Cost.** While all other servers are down, a reboot of both holders waits until the operator starts or removes the named one. That server is also in the lease group, so by reasoning a takedown then needs two members instead of one.

**Changed test.** `TestRemovalOfBothHoldersReplacesTheVotes` required a record without voters as its precondition. It now requires fewer voters than a quorum.

**Remainder.** A cluster of two registered servers has no third observer, so duplicates of both look exactly like a reboot.
