# A replica without etcd kept delivering a taken-down stream

**Found by** an independent, model-run test. A server with viewers, and no holder, lost only its connections to etcd. 30 s after a takedown its joins still got the last segment, and its viewers 204.

**Cause.** Only holders and directory nodes were told directly. After the takedown their proof says "ended, with no segment". A subscriber took its time as a renewal, and ignored the end because of the lower number.

**Fix.** Every status and probe reply carries the stream's latest takedown, which the receiver applies and passes on. An end without a number no longer renews the proof of a replica that has
segments, so behind a source of 074a7c2 it gives up its viewers after 4.5 s.

**Cost.** A few bytes in each status of a stream that was ever taken down. The receiver keeps such a takedown in memory only, because a restarted server reads etcd before it answers.

**Tests.** `TestTakedownReachesReplicasThatLackEtcd`, `TestEndWithoutANumberDoesNotRenewAProof`.
