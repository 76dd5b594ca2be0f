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
appended the wrong log to a right volume. [The comparison of members](bug-diverged-etcd-members.md) holds only clients' requests, and etcd offers no check before its raft traffic. The manual now stops all members first,
which passed three of three runs.

Looking for other such waits, I found that a second metadata node on a running one's `data-dir` hung and ignored SIGTERM, inside etcd's lock of its database. It now takes a lock of its own first, and exits with an error.

**Tests.** `TestSecondMemberOnOneDataDirectoryFails`, `TestRightVolumeIsNotFencedAfterAWrongOne`, `TestNodeWithoutADiskFencesEachLoss`, `TestMemberThatNeverHadAQuorumStops` and `TestBackupOfALostHistoryFails`.
