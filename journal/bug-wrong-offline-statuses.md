# `no-capacity` for an unknown stream, and 404 for a taken-down one

**Found by** independent, model-run tests of delivery.

| Symptom | Cause | Fix |
|---|---|---|
| A full or draining server refused a join of an unknown stream for capacity | A directory node's answer had no target in both cases | The answer says that the stream is unknown or ended, once etcd has confirmed it. At the hop limit, a server without the replica asks too |
| A later test found the same for `index.m3u8` of an ended broadcast | The lookup accepted an ended broadcast for every player | Only for a rewind or a session's files |
| A third test found the same with etcd in other regions: 3 of 45 joins at drained servers with a round trip of 40 ms, and about 30 of 45 with 80 ms | A batch of routes waits only 150 ms for etcd, so that no other viewer is delayed | The answer says that the stream is unconfirmed, and the server then asks for that stream alone. The same real case passes |
| Only the viewer's own server answered 410 after a takedown | Other nodes have no location for a retired stream | Servers and directory nodes compare `after` with the takedown. Directory nodes now watch takedowns |

**Cost.** Four fields in the lookups' answers, which 074a7c2 ignores, and one more etcd watch for each directory node. Far from etcd, such a join costs one more call.

**Tests.** `internal/placement/directory/offline_test.go`, `TestServerWithoutReplicaTellsOfflineFromFull`, `TestFullServerFarFromEtcdTellsOfflineFromFull`, `TestFullServerAsksWhetherAPlayersBroadcastHasEnded`, `TestResumeAfterTakedownGetsTheEnd`.
