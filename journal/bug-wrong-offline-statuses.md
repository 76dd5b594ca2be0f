# `no-capacity` for an unknown stream, and 404 for a taken-down one

**Found by** independent, model-run tests of delivery.

| Symptom | Cause | Fix |
|---|---|---|
| A full or draining server refused a join of an unknown stream for capacity | A directory node's answer had no target in both cases | The answer says that the stream is unknown or ended, once etcd has confirmed it. At the hop limit, a server without the replica asks too |
| A later test found the same for `index.m3u8` of an ended broadcast | The lookup accepted an ended broadcast for every player | Only for a rewind or a session's files |
| Only the viewer's own server answered 410 after a takedown | Other nodes have no location for a retired stream | Servers and directory nodes compare `after` with the takedown. Directory nodes now watch takedowns |

**Cost.** Two fields in the lookup's answer, which 074a7c2 ignores, and one more etcd watch for each directory node.

**Tests.** `internal/placement/directory/offline_test.go`, `TestServerWithoutReplicaTellsOfflineFromFull`, `TestFullServerAsksWhetherAPlayersBroadcastHasEnded`, `TestResumeAfterTakedownGetsTheEnd`.
