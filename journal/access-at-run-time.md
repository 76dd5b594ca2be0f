# A stream becomes private on the takedown's lease

**Problem.** Privacy was a pattern in a node's configuration, so a subscriber-only stream needed a restart. A signature named only
the stream and its expiry, and playback stopped at that expiry.

**Rule.** An admin call stores one number for the stream, which is odd if it is private. Copies merge by their maximum: in the key table,
in a lease, in a backup and at a restore. Its base is that of a key's order, so a call after a restore outranks each lost one.

## Options

Compared by reasoning.

| Question | Option | Verdict |
|---|---|---|
| Where the change lives | A further pattern among the nodes' declarations | Those have no total order, and no acknowledgement on disk |
| | A boolean in the lease, like a pattern's | A silent member's last answer would keep a stream private after `false` |
| | A version in the key table | Chosen |
| A lease group that forms after the change | The call rewrites the stream's record | Each call would fail the owner's next swap, and most streams have no record |
| | Each swap copies the writer's table into the record, if the access key is not newer than that table's cursor | Chosen. It adds one comparison to a swap and no request. An outdated writer repeats its swap once |
| A request that is held when its lease ends | Check again before each response | That is on the path of every join |
| | The call waits 2.5 s after its confirmation | Chosen |
| `false` under a pattern | 204 without an effect | The site would believe that the stream is public. It gets 409 |
| Excluding one viewer | A list of revoked names in the policy | Not built. It would travel with each lease. A short signature that the site stops renewing has the same effect |
| Renewal | A call that returns a new signature | The cluster cannot know who is still entitled. The site signs again, and no server has state for it |

`Mux.Handle` now panics for a GET route below `/hls/` or `/v1/streams/` of another class than the viewer's.
`TestEveryPlaybackRouteRefusesAPrivateOrTakenDownStream` reads the routes from the source, and requests each one at every node: first with
success, and then as a private and as a taken-down stream. The three routes of clips joined it without a new case.

`bitlark dev` first gave every cluster a new secret, which outranked a stored one and voided its signatures. It now creates one only for a new cluster.
`TestDataOfEveryReleaseOpens` puts old disks under a new cluster, so it now starts its directory node without that secret. Its checks are unchanged.

## Limits

- A blocking playlist reload that arrived before the change may be answered up to three target durations later. It has no media, and each file that it lists is refused.
- A directory node without etcd keeps its last access for its redirects. After `false` it refuses until etcd answers again.

The call does not compare the access key, because the command log and the generation cover it. A seventh condition for each of
18 changes in a batch would leave the nested writes no room below etcd's limit of 128.
