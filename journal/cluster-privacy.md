# Privacy belongs to the cluster

## Problem

`private-streams` was a setting of each node. A server added by the deployment guide lacked it, and served
those streams unsigned. Window segments were also `Cache-Control: public`.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| Refuse to start with another setting than the others | The list could never change in a rolling restart |
| One etcd key, written by a command | It needs a migration, and an empty etcd would make every stream public |
| Nodes pass on what they have learned | A stream could never become public again |
| Learn only the patterns, and refuse those streams | Directories would keep sending signed viewers to a server that refuses them |
| **Each node publishes its own patterns and encrypted secrets in its member record** | A node loads the roster before it opens its port, so it learns of a peer and of its patterns together |

Each node keeps the newest declaration of every other, and servers store them. An old or empty etcd therefore
removes nothing. Directory nodes have no disk, so servers also guard the requests that those forward.

Nodes of 1924d69 publish nothing. Refusing all playback until one configured node is upgraded would have stopped
public clusters, so an upgraded node that knows no pattern asks up to three old nodes once for each stream.

One gap remains: a server with neither the setting nor a disk, which starts against an etcd from before the first
declaration, knows no pattern until a declaring node has registered again.
