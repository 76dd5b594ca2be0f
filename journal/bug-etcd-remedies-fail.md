# The manual's remedies for etcd fenced the right volume, or hung

**Found by** an independent, model-run test of the operator's tools, at 074a7c2.

**How it showed.** After etcd had started from an empty volume, its start from the right one was fenced too. A metadata node that had started without a quorum
ignored SIGTERM. A scheduled backup of a fenced etcd saved no keys and exited 0, and its restore stopped every broadcast.

**Causes.** A node's loss was permanent, so it fenced every unfenced etcd without asking. etcd's `Close` waits for a client listener that starts only with a quorum.
The backup never read the generation.

**Fix.** A node tests its position again before it writes a fence, and restarts in its process if etcd has it. My first fix exempted only nodes that had started after the fence.
A second test rebooted a host, whose directory node reached the wrong volume first and then fenced the right one. So a node that started without a position now discards the one that it
took from an etcd that was fenced afterwards. A server that restarts with such a position, or has saved segments there, still fences the right volume.
A member that was never ready is stopped before it is closed. A backup requires the same intact generation before and after its reads. None of this cost anything.

With three members, the second test also returned the volumes one at a time. In five of five runs that fenced the right volumes or left no healthy member, probably because raft
appended the wrong log to a right volume. [The comparison of members](bug-diverged-etcd-members.md) holds only clients' requests. So each member now keeps its generation, last writer and revision in `volume-state.json`.
Before it starts raft, it asks the running members for them. If one has another history and no majority has its own, it waits, unhealthy, and leaves its volume as it is. The reproduction passes.
That costs up to 2 s at a start at which no majority answers, and one small synced write in each second with a change.

My first rule took every other generation from before the member's own revision for a conflict. A further test restarted two members beside one that had only missed a restore, and both waited for ever.
The rule now needs a revision that both have, or a fence that no restore has ended (`TestMemberWithoutAQuorumIsRefusedOnlyIfItCannotBeLagging`).

The reproduction of [an outdated list](bug-outdated-initial-cluster.md) then failed in four of five runs: the original list gives the original cluster ID, so three intact members waited for two empty ones.
A member now ignores one that does not list it, which sends it no log (`TestAddedMemberStartsBesideAnEmptyOneWithTheOriginalList`). Five of five runs pass.

etcd serves no client before its first quorum, so that check missed members that start after all have stopped. Until then a member now answers the question itself, on etcd's client listener, and closes other connections (`TestOneOfTwoMixedVolumesWaitsWithoutAQuorum`).
Each check waits up to 2 s for a silent host.

## Members that meet after their start

That check lost if the members could not reach each other at their start: in a partition, or if one had missed a loss and a restore, so that the others did not know its client URL. They then elected a leader or panicked.
I first added a second check just after raft's start, and a mark on a volume that had once found another history on a majority. Each covered one order of starts. I had rejected waiting for silent members, because a cluster must start with one host down.

But raft needs no silent member either. A starting member now drops its raft messages to and from each member that it could not check, and repeats that check until the member runs. One with another history stays cut off,
and `/healthz` names it. One that answers only on its peer port is admitted: an empty member and one of 074a7c2 do so before their first quorum. That replaced the second check and the mark.

On separate processes, one or two right volumes started during a partition, beside empty volumes or old copies. A member panicked after the heal in 6 of 8 runs before, and in 0 of 4 now. The right volumes outlasted all of these runs.

| Until two or three members are healthy, s; three runs each | Before | After |
|---|---|---|
| All three start | 0.4 to 0.6 | 0.5 to 0.7 |
| Two start | 0.9 to 1.2 | 0.8 to 1.2 |
| One starts beside a paused one, which then resumes | 0.7 to 0.9 | 1.4 to 1.8 |
| Two start, in a cluster with one member of 074a7c2 | 0.8 to 4.4 | 0.8 to 4.4 |

A new cluster token would not have helped: a copy keeps its token, and empty members could not agree on a new one without a setting.

**Limits.** A minority can still need replacement: one that runs while a majority returns empty or old, or that starts together with a majority of old copies, which equal lagging members until they elect a leader.
The other right volumes then still have a quorum. etcd's pause does not cover the messages that a leader posts before its stream is open. The member answers none of them, so by my reading it gives no vote. It may panic and start again, or accept entries if the leader's log has its own last index and term.

## Other waits

Looking for other waits, I found that a second metadata node on a running one's `data-dir` hung and ignored SIGTERM, inside etcd's lock of its database. It now takes a lock of its own first, and exits with an error.
A joining member waits inside etcd for each silent peer in turn, and once ignored SIGTERM for 18 s. The node now exits without waiting for that start.

**Tests.** `TestRightVolumesReturnOneAtATime`, `TestMixedVolumesThatMeetAfterTheirStartElectNoLeader`, `TestMemberThatMissedALossJoinsNoMembersThatStartAfterIt`, `TestMemberThatStartsAloneJoinsEachKindOfPeer`,
`TestJoiningMetadataNodeStopsWhileItsPeerIsSilent`, `TestSecondMemberOnOneDataDirectoryFails`, `TestRightVolumeIsNotFencedAfterAWrongOne`, `TestNodeWithoutADiskFencesEachLoss`, `TestMemberThatNeverHadAQuorumStops` and `TestBackupOfALostHistoryFails`.
