# A private stream played without a signature

**Found by** an independent, model-run test of access control, at 074a7c2.

## How it showed

1. A server that was cut off from etcd never learned a new `private-streams` setting. It delivered the stream unsigned, 15 s later too.
2. etcd returned empty while the only declaring node was down. A server with an empty disk then delivered the stream unsigned.
3. After a rollback of etcd, servers with intact disks deleted the declaration of a node that the old etcd lacked.

## Cause

Declarations travelled only in each declaring node's own member record. Servers remembered them, but told nobody. A remembered
declaration was deleted if its node was no member and any record had the same pattern, even an outdated record in a fenced etcd.

## Fix

- Each node repeats the declarations that it applies in its own member record, from its first registration. A node dials only members of its roster,
  so it knows a server's private streams before it can get a segment from that server.
- A node that has not reached etcd for 3 s asks all connected peers each second. Segments arrive only through those peers.
- With no answer from etcd or a peer for 6 s, a node answers 503 for streams that it does not know as private.
- A withdrawn declaration stays as an entry without patterns, so an outdated copy cannot return. A former member is forgotten only in an unfenced etcd, and only
  for records that are the newest of their node.

`journal/cluster-privacy.md` had rejected "nodes pass on what they have learned", because a stream could never become public again. Passing on
declarations with their node and time, instead of patterns, removes that objection.

The first version passed on no withdrawal. A later model-run test showed that the record of a stopped server then made a public stream private again at each
node that restarted. Nodes now also pass on whatever supersedes a summary in the roster (`TestStoppedServerDoesNotReviveTheDeclarationOfARemovedNode`).

| Considered, not built | Why not |
|---|---|
| A flag in each subscription, segment and window read | The guard runs before the node contacts a source, so the first request would pass. Each delivery path would need a second check |
| A key of its own below `nodes/` | Nodes of 074a7c2 would decode it as a member |
| The whole table in each record | With the setting on 1,200 servers, the roster would grow quadratically. The summary has one declaration for each pattern |

## Cost

- A node that reaches neither etcd nor any node answers 503 after 6 s, also for a public segment on its own disk. A model-run test showed that the first upgraded server
  then refused everything in an etcd outage, because its peers cannot answer. The second version suspended the rule while the roster had such a peer, but a cut-off node's roster never changes. Now the TLS handshake
  of a peer of 074a7c2 counts as its answer.
- A new setting reaches a node without etcd in up to 3 s plus about 1 s for each hop between such nodes.
- While etcd is silent, each node has one more connection, and one small request a second, for each connected peer. Not measured at scale.
- A change of the patterns or playback secrets makes each node register once more.
- Deleting `private-streams.json` no longer makes a stream public. The manual has the new procedure.

## Open: nodes that are cut off together

They confirmed each other's view, so a stream that became private on the other side stayed public for them. I had argued that a majority cannot help, because etcd and one restarted node are enough for a declaration. It does help the
usual case, a cut-off host or region: those [now refuse stored segments](bug-cut-off-servers-serve-takedown.md), and their broadcasts lack their voters. That page has the proof for the rest, in which a quorum of the hosts is cut off
(`TestNodesThatAreCutOffTogetherServeNoStreamThatHasBecomePrivate`).

## Tests

`TestServerWithoutEtcdLearnsOfAPrivateStreamFromItsPeers`, `TestNewServerKeepsAStreamPrivateAfterEtcdLosesItsDeclaringNode`, and `summary_test.go` and `peers_test.go` in `internal/privacy`.
