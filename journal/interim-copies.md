# A second copy without etcd

**Problem.** Only a holder repaired a window, and a new holder needs a swap in etcd. While etcd was down or fenced, a window that had lost a holder stayed on one disk.

| Option, by reasoning | Result |
|---|---|
| Provisional records, as in 61c0118 | They covered only a restore, and allowed two owners |
| A new epoch that the voters agree on | A second consensus protocol, whose result a restore must merge |
| Push, as for the segments outside a restored record | It needs a list of the receiver's numbers in each round, and the deterministic tests do not cover it |
| **The remaining holder offers its saved entries, and another server fetches them** | Chosen. A key determines the content, so the copy needs no agreement |

The first candidate is the other holder's ID, so a restart of both holders in a fence makes no third copy, and an empty disk is refilled. The offer begins after 15 s, which is longer than any change of holders that can succeed.
A copied entry is marked, because a tail report must not take it for evidence that a disk is intact.

Readers find the copy by the hints of a restore. Those need etcd, but without etcd and both holders no server has a lease either.

**Simulated.** After the loss of the owner, the backup or a disk in a fence, a restart of the survivor, or the loss of the first copy, two servers have the window within 60 s; before, one had.
With the transport, all 40 segments were read after the loss of one holder and then the other during an outage. On real processes the copy of about 20 small segments was complete after 16.7 s (one run).

**Cost.** About 240 lines. The copy has 45 s instead of 60. The metrics counted the window as unrepaired, which is [fixed](bug-unrepaired-count.md). A read that no holder answers lists the hints in each further round.

At first [nothing repaired that copy](bug-interim-copy-never-repaired.md).

## The copy had no rate

**Found by** a model's review of this journal. Only holders computed the rates of their repairs, so an interim copy asked its source for none. It got what viewers left, and a full link made it late.

**Fix.** It has the two deadlines of a repair, counted from 17 s before its first offer. The source reserves the rate, and evicts viewers if the copy would otherwise miss 55 s.

**Test.** `TestInterimCopyRequiresItsRateFromTheSource`, in the simulation. No full link was run. **Cost.** A crash during an etcd outage can now evict viewers, as one with etcd does.

## The scrub

The scrub took a tenth of the time, so it was late for any log that takes over 6 s to read. It now follows a schedule of 25 s, and yields to commits for up to nine times its last read.
In virtual time, damage in the last entry is found within 60 s for logs of 10 s and 34 s, and of 10 s beside commits for half of the time. With a tenth, the first took about 125 s.

**Cost.** Up to ten times the reads and checksums on a server whose log takes over 2.5 s to read. A commit waits for at most one read. No real disk was measured.

A disk that always committed still gave the scrub a tenth, even if it could read in parallel, as a model's review of this journal noted. The scrub now yields only while commits take over 25 ms.
In virtual time, beside continuous commits of 10 ms, damage in a log of 10 s is found within 60 s (`TestScrubFindsDamageInTimeBesideFastCommits`). By reasoning, the scrub can raise a commit to that time and one read. No real disk was measured.

**Changed test.** The test of the tenth now runs beside continuous commits, because on an idle disk it demanded the bug.
