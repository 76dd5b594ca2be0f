# No server is presumed dead

**Problem.** A jump took one new process with a holder's ID for proof that the pair had stopped. A moved DNS name or a copied disk gives such a process while the old one
still saves behind a partition ([the report](bug-replacement-gives-two-owners.md)). A duplicate of a voter did the same, because a vote did not name its process.

**Rule.** A pair has stopped only if a holder has sealed; or each holder has restarted or is removed; or both leases have expired and a quorum of voters agrees.
The proof must hold if all new processes of any one failure domain are duplicates. `StopEvidence.ProvesStop` is the only implementation.

| Option | Result |
|---|---|
| Make every replacement wait at registration | A restart and a duplicate give the same observations, so each crash would need an operator |
| Count no vote of a restarted voter | Sound. After a power failure from which one server does not return, its streams would wait for an operator in a fleet of any size |
| Discount one restarted voter, unless a holder has restarted too | The prototype. Sound for one duplicate, but a replaced host duplicates a holder and a voter together. The duplicate schedules find two owners for it |
| The same, but also discount a voter in the restarted holder's domain | Chosen. The record stores `colocated_voters`, because a duplicate's registration can name another domain |
| A quorum of one voter, for three servers | Needs no operator, but an etcd outage with the loss of the third server would stop a healthy pair |

## Other places that inferred a stop

| Place | Finding |
|---|---|
| A holder that the roster lacks counted as removed | Wrong with an outdated roster: two owners in `TestOutdatedRosterGivesNoSecondOwnerAfterAJump`. The swap now requires that the registration is absent |
| `pollUploads` took a refused connection for a stopped node | A firewall hid `incomplete`. It is now set for every node that does not answer |
| `Revoker.isGone` | The same kind. It is part of the change to revocations |
| `partnerRestarted` | Safe. It starts a sealed takeover, and lets a backup expire by its own clock, which every late retry has extended |
| A witness's tail report | A duplicate reports like a rolled-back disk, which needs the second witness. So a duplicate counts as one lost disk |
| Registration | It still admits a process with the old address or disk. Nothing concludes from that any more. `mayPredecessorRun` stays, against duplicates in two domains |

## Tests

The duplicate schedules partition both holders with any other servers, duplicate one domain with empty or copied disks, and restart others, with 3 to 7 domains of one or two servers.
3,000 seeds of each kind of schedule pass. Each of five new mutations gives two owners. The model of the voters has a duplicate too.
The first schedules reported a lost segment, which was the test's error: partitioned servers kept their route to the exited process.

| Replaced test | Why |
|---|---|
| `TestReplacementWithTheAddressOrACopiedDiskOfASilentServerWaits` | It demanded the first option. `TestDuplicateOfAPartitionedHolderGivesNoSecondOwner` checks both variants on real processes, and the operator's step |
| `TestReplacementOfASilentServerWaitsAfterARestore` | The same. `TestDuplicateOfAPartitionedHolderGivesNoSecondOwnerAfterARestore` checks for one owner |
| `TestRetryWithoutAnyAssignmentGetsNo409AfterAJump` | Its set-up needs a jump after a restart of all voters, so it has five servers instead of four. Its assertions are unchanged |
| `TestHealthIsIncompleteUnlessASilentNodeWithoutALeaseHasStopped` | It asserted the inference from a refused connection |

## Cost

Uploads get 503, with the servers to start or remove, in these new cases:

- With fewer than two voters, one holder restarts while the other is unresponsive. That is every cluster of two or three servers.
- With two voters, both holders are unresponsive and a voter has restarted; or a holder has restarted together with the voter of its domain.
- With more voters, the votes are exactly a quorum, and one of them is discounted.

A `down` node also marks the health of streams `incomplete` until it is removed. The rule adds about 130 lines without tests.

## Limit

Let both holders be partitioned with all voters, and let a copy of each of those disks start on the other side. That side observes exactly a restart of those servers.
It must either recover, which gives two owners, or wait, in which case no power failure of a cluster heals by itself. The pair cannot stop instead, because it observes only an outage of etcd.
Tolerating duplicates in k domains would need k more votes, and would delay each restart of both holders by 10 s; a cluster of three servers has no such votes. So k is 1, which is a choice, and the cloned site is the limit.

With one voter, that voter needs no duplicate. Put it beside etcd and the copies of both holders. That side observes a reboot of both holders, and must recover.
The pair observes the loss of etcd and of one failure domain, through which it must keep saving.
If that voter reaches a holder, [there is one owner](duplicates-and-a-single-voter.md).
