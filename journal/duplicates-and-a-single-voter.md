# Duplicates of both holders wait for a single voter

**Problem.** One voter cannot form the quorum of two, so new processes of both holders did not ask it. With three servers, two duplicates that reached etcd took a stream over while the pair and its voter ran.

**Rule.** Without a proof that a predecessor has stopped, those processes need 10 s and the vote or the removal of the single voter. That vote permits no jump over unresponsive holders.

The vote must also stop the pair. A pair without etcd already polled its single voter, but ignored the answer.

| Option | Result |
|---|---|
| Keep ignoring the answer | By reasoning, a voter that reaches both sides votes for the duplicates while the pair saves |
| Require the vote for the pair | By reasoning, an etcd outage with the loss of the third server stops a healthy pair |
| A refused holder depends on its lease | Simulated: if only the backup reached the voter, the owner still saved 29 s after the vote |
| **A refused holder seals the epoch** | Chosen. Simulated: no acknowledgement follows the vote, whichever holder reaches the voter |

A refusal now stops a pair, so a recovery requests votes only if they can close the epoch. Otherwise a third server that alone reached etcd would stop a pair that it cannot replace.
A restarted single voter is not discounted, even in a holder's failure domain. A discount would block the recovery of such a cluster from every power failure.

**Simulated, with three servers.** Duplicates without the voter get no epoch, and the pair keeps saving. After a reboot of both holders, or of all three servers, the broadcast continues within 14 s.

**Cost.** With three servers, a reboot or a lost disk of both holders now takes 10 s more. If the third server is down too, uploads get a 503 that names it, until the operator starts or removes it.

**Remainders.** A voter that reaches the duplicates and neither holder is [the limit](proof-that-a-pair-has-stopped.md#limit).
A record without voters has nothing to wait for. That includes three servers, once the owner has dropped a voter whose lease expired ([since fixed](bug-duplicates-without-a-voter.md)).

**Changed test.** `TestWipedWitnessDoesNotCloseARangeAfterAnotherRestart` uploaded 8 s after both holders had lost their disks, which now gets 503. Its two cases with an upload wait 10 s longer before it.
The assertions are the same, and it still fails unless the witness has an entry before its second restart. That was checked only by reading, and by the author of this change to the test.
