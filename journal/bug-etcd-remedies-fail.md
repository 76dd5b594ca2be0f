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

**Open part.** etcd serves no client before its first quorum, and has no hook before raft's traffic. So members on right and wrong volumes that start together, or meet after a partition, can still spoil each other
(`TestMixedVolumesThatStartWithoutAQuorumElectNoLeader`, an expected failure). The nodes fence the result, and a restore or a replacement follows. A proxy in front of raft could compare them earlier; I did not build it.
It could not cover a majority on old copies that no node has fenced yet: until they elect a leader, they equal members that lag.

Looking for other such waits, I found that a second metadata node on a running one's `data-dir` hung and ignored SIGTERM, inside etcd's lock of its database. It now takes a lock of its own first, and exits with an error.
A joining member waits inside etcd for each silent peer in turn, and once ignored SIGTERM for 18 s. The node now exits without waiting for that start.

**Tests.** `TestRightVolumesReturnOneAtATime`, `TestJoiningMetadataNodeStopsWhileItsPeerIsSilent`, `TestSecondMemberOnOneDataDirectoryFails`, `TestRightVolumeIsNotFencedAfterAWrongOne`, `TestNodeWithoutADiskFencesEachLoss`, `TestMemberThatNeverHadAQuorumStops` and `TestBackupOfALostHistoryFails`.
