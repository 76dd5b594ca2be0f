# Serving needs a lease, and a revocation needs evidence

## Problem

One holder confirmed a takedown, and a sampled majority of hosts permitted playback. The two need not intersect, so a partitioned
side served after a 204. A refused connection passed for a stopped holder, so a revoked key saved behind a rejecting firewall.
In an etcd outage every node opened a second connection to each connected peer for the privacy poll, and up to 27 more to witnesses.
Three guards each had a list of routes, and passed any route that was not listed.

## The rule

[Access and leases](../docs/design/delivery.md#leases) has it. A lease comes from etcd or from a majority of the stream's holders and voters.
A takedown is confirmed once the members that may lack it include no holder, or are no majority. A lease whose request was sent
after the confirmation therefore has the takedown, and an earlier one ends within 5.6 s.

| Option | Result |
|---|---|
| The lease carries one version of the whole policy | Not built. A server that is behind would refuse every stream, or fetch the table from a peer. `private-streams` is a merge of declarations, and has no total order. A lease for one stream carries that stream's policy instead; only the lease from etcd uses a version |
| Freshness proofs as leases | Not built. A holder without its partner and without etcd issues none |
| Each server asks the group itself | Not built. A server with hundreds of replicas would dial most of the fleet |
| Refuse a request that arrives without a lease | A partitioned region could not redirect its viewers, and a first join would need its own call for a lease. The handler runs instead, and only its successful response is withheld |
| Ask the voters for their final votes at a rotation too | Wrong. The record stays, so a pair that regains its etcd lease could save before its key cache catches up. The voters start a jump instead, whose owner reads the key |
| With two servers, one holder renews alone | A takedown would then need both original processes, and be unconfirmed for 5 minutes after each restart. A three-server cluster has such groups during a rolling restart |

Three gaps appeared only while writing it:

- A handler may select a segment, and then receive the lease that has its takedown. Such a response is refused.
- After a takedown and a new key, all members of the new group may lack the takedown. The record carries it.
- A replaced holder cannot know when the record drops its group. It renews only until its newest segment is 300 s old, or for a time
  at which its epoch was proven current. The record keeps the group for the 315 s of that segment.

An independent, model-run test then found a takedown that stayed unconfirmed permanently. With the failure domains a, a and b, domain a was a majority of the group,
and after its restart both new processes could be duplicates. Such a group now omits its voter, so answers from all servers always suffice.
The search for that kind found a second case: a backup that had discarded the stream's state reported no seal.
The same test found that a stream became public again once the only voters that knew it as private had stopped. A holder now keeps each member's last policy.

## Measured

Separate processes on one machine, with nftables rules between them; one run each. "Side" is cut off from etcd and from the
directory node that gets the call. All servers share one host, which made the witness quorum of 0.6.0 trivial.

| Fault | 0.6.0 | Now |
|---|---|---|
| Side: the owner; 3 servers | 204, and 200 on that side 6 s later | 204 after 1.0 s, then 503 |
| Side: the owner and the voter; 3 servers | 204, then 200 | 503 that names both |
| Side: a replaced owner and 4 voters; 7 servers | 204, then 200 | 503 that names them |
| Side: both holders; 6 servers | 503 | 204 after 12.2 s, then 503 |
| Side: both holders, with TCP resets; 3 servers | 503 | 503 that names both |
| etcd down; 6 servers | 192 of 192 joins, playlists and fetches get 200 | The same, and so do all 92 polls of admitted viewers |
| etcd and the owner down; 3 servers | 32 of 32 fetches get 200 | The same |

After a crash of both holders among four servers, a takedown was confirmed after 10.5 s and a new key after 11.1 s.
The check of a leased request does not allocate. A black-box run of 100 s with `kill-etcd-and-owner` and `takedown` had no violation
in 28,544 exchanges.

Product code grew by about 290 lines: 1,636 added and 1,345 deleted. The estimate for the leases alone was 250 fewer; it omitted the
route classes, the transport of leases and the evidence of a revocation.

## Changed tests

- The tests of the witness and privacy polls went with them. `TestOnlyTheSideWithAMajorityOfTheLeaseGroupKeepsALease` (3 to 40 servers) and
  `TestEvidenceOfATakedown` cover the two quorums, and the tests of `internal/access` the guard.
- The expected failures for a partitioned majority demanded that it stop serving. The first limit below shows that it cannot, so the test now demands the 503.
- A restarted owner no longer confirms a revocation by itself, and a backup's seal now confirms a new key too.
- A test that stops two of three servers before a takedown now expects 503 from that call.
- The reproduction of a private stream after a rollback awaited each server's health before it started the next. A server in a fence is now healthy only
  once all have reported, so it starts all first. Its check is unchanged.

## Cost in availability

- A takedown stays unconfirmed while a holder of the last 5 minutes and a majority of its group are silent. With three servers that is any two.
- With two or three servers, no revocation is confirmed while both holders are silent, or one has restarted and the other is silent.
- With two servers, or two hosts, the loss of one during an etcd outage stops the window. So does the loss of half of any group,
  which with three servers in two failure domains is one holder.
- After both holders have restarted, their segments have no known age. Until the next save, a holder without etcd then needs its partner.
- In a fence that awaits a server, a stream plays only if a majority of its group has run since before the loss.
- Each server reads two keys of etcd every 1.5 s, which is 800 reads a second at 1,200 servers. That was not measured at scale.

## Limits

### A side that no message reaches

Let a holder and a majority of its group be cut off from etcd and from all other nodes. In one execution the other side commits a
takedown or starts a node with a new pattern. In another, etcd has stopped and the other servers have crashed. The side receives the same
messages in both, so it answers alike. With three servers the second is an etcd outage with one crash, in which the window must stay
fetchable. So the side serves in both, under any design that keeps that promise.

What remains is not to claim otherwise. The takedown gets 503 and names those servers
(`TestTakedownThatAMajorityMissesIsUnconfirmedAndNamesThem`). `private-streams` has no call, so the status names them
(`TestServerWithoutEtcdLearnsOfAPrivateStreamFromItsPeers`).

### The size of that side

A review called it a choice that five servers of 1,200 can be such a side. A larger group exists, but breaks a promise that 61c0118 already made:
an outage of etcd excuses nothing for admitted viewers, and a crash excuses only the streams that it touched.

Let S be any set of servers that has a stream's holders, and a viewer's server with its sources. In execution A, etcd stops and all servers outside S crash. None of them touched the stream, so that viewer must be served.
In execution B, S is partitioned, and the other side commits a takedown. S gets the same messages in both. So for each S a design either serves in B, or breaks the promise in A, whatever the size of the fleet.

Lease groups already take the second branch for each S without a majority of the group, which is the exception that the promises state. A design that stops the five must stop them in A too, and so needs a wider exception.
With a majority of the fleet, the crash of servers that have nothing to do with a stream would stop it. No design stops that side and keeps the promises as they are.

`TestSmallMinorityOfTheFleetKeepsNoLease` demanded that it stop. `TestLeaseGroupCannotTellAPartitionFromTheCrashOfAllOtherServers` replaces it, and runs both executions on the same 40 servers.
The safe answer is the 503 above. `TestEvidenceOfATakedown` has it for a group of eight.

### Every copy of a restriction is lost

Let etcd lose its data, and let each server that has a takedown lose its disk or be removed. The remaining state equals that of an
execution without the takedown, in which the stream must play again. No design tells them apart. The same holds for a rollback that
no running node can detect. While one such server is merely absent, the fence awaits it, and the others answer 503
(`TestRunningServerServesNoMissedTakedownAfterALossOfEtcd`).
