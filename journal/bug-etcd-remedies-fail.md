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

etcd serves no client before its first quorum, so that check missed members that start after all have stopped. Until then a member now answers the question itself, on etcd's client listener, and closes other connections.
If no majority has confirmed it, it pauses raft's messages and asks a second time, so one of two that start together finds the other (`TestOneOfTwoMixedVolumesWaitsWithoutAQuorum`). Each check waits up to 2 s for a silent host.

A member that had missed a loss and a restore waited as intended, but started once the other two were restarted. They did not know its client URL, so they did not ask it, and panicked or elected it.
A member that has found another history on a majority now records that in `volume-state.json`, and starts only beside a member that may have its own (`TestMemberThatMissedALossDoesNotStartWhileTheOthersAreDown`).
One that returns for the first time while the others are down has no such record, and is still not asked. That is the open part below.

**Open part.** Both checks lose if the members cannot reach each other at their start and meet later. They then elected a leader or panicked in every run of
`TestMixedVolumesThatMeetAfterTheirStartElectNoLeader`, an expected failure. The nodes fence the result, and a restore or a replacement follows. A member that waited for every silent one could not start with one host down.
A proxy in front of raft could compare at each connection; I did not build it. It could not cover a majority on old copies that no node has fenced yet: until they elect a leader, they equal members that lag.

Looking for other such waits, I found that a second metadata node on a running one's `data-dir` hung and ignored SIGTERM, inside etcd's lock of its database. It now takes a lock of its own first, and exits with an error.
A joining member waits inside etcd for each silent peer in turn, and once ignored SIGTERM for 18 s. The node now exits without waiting for that start.

**Tests.** `TestRightVolumesReturnOneAtATime`, `TestJoiningMetadataNodeStopsWhileItsPeerIsSilent`, `TestSecondMemberOnOneDataDirectoryFails`, `TestRightVolumeIsNotFencedAfterAWrongOne`, `TestNodeWithoutADiskFencesEachLoss`, `TestMemberThatNeverHadAQuorumStops` and `TestBackupOfALostHistoryFails`.
