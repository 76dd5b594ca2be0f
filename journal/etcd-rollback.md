# etcd returns old or empty, and nobody acts

## Problem

[The first guards](etcd-restore.md#operators-who-do-not-use-the-command) (commit 1924d69) compared etcd's revision with each node's own, and stopped only
that node. With a 40 s old copy of etcd they stopped 2 of 9 servers: the registrations of the others raised the revision past the rest, and a refused server
started on its second try. Saved segments got 404, and their numbers got new bytes. `TestEtcdLosesData*` shows both on that commit.

## Evidence that later activity cannot hide

These were compared by reasoning; only the last was built.

| Option | Why it lost |
|---|---|
| The revision | Any write raises it, even a lease expiry. It remains as a second test, because it covers the writes of 1924d69 |
| A counter of swaps in one key | Servers with empty disks raise it again |
| The revision of each stream's record | The next swap of that stream passes it, and a server needs one comparison for each stream |
| etcd's raft term or cluster ID | A restored copy can reach the same term, and keeps its ID |
| A periodic write of each node | 600 writes a second in an idle fleet |
| **A key for each writing process, modified in each of its transactions** | Chosen. Only that process can raise it, and it knows of its own writes. One comparison in the same transaction tests all earlier history |

A shared key names the last writer, so every node gets the newest checkpoint from any read. The cost is one small read for each node every 2 s, and one empty
key for each process start. At first only a restore deleted those keys, because a stopped server's disk may name any writer of the current generation. No node lists or watches
them. A daily restart of 1,242 nodes adds 450,000 a year. Each way to bound them that I first considered weakens the fence or raises it falsely:

| Option | Why it lost |
|---|---|
| One key for each node | The node returns with an empty disk, writes its key, and hides the loss from all others |
| A process inherits the key after a clean exit | A disk that is rolled back together with etcd hands the key over a second time |
| Delete old keys, and accept checkpoints below that revision | An old etcd whose deletions pass the checkpoint of a stopped server is accepted by it |
| Delete old keys, and refuse their checkpoints | A server that returns after a long stop fences an intact etcd |
| A registration writes no key | Its checkpoint also covers the earlier swaps of 1924d69, and every server that swaps still leaves a key |

The third option works with one more rule: **the deletions never pass the oldest registration of any member.** A registration verifies the node's checkpoint. In an old etcd, a server
with evidence has its last registration before the lost transactions, so the horizon stays below them until it returns. That leaves a server which the old etcd does not list, because it
joined after the copy or was removed. The newest 10,000 keys stay for it: its evidence can lapse only after every member has restarted and 10,000 processes have started on the old etcd, all while it was away.

The position file lags by up to 0.5 s. Syncing it before a swap returns would make a handover from a failed disk wait for that disk. Instead, each segment's log
entry carries its record's checkpoint: both holders have the evidence before the acknowledgement, with no further sync.

## What stops

| Option | Why it lost |
|---|---|
| The node that has evidence refuses to start | It has the only copies of the window, and the others go on |
| It tells its peers | An empty etcd names no peers, and the knowledge would not outlast a restart |
| The nodes restore by themselves | Revoked keys would work again unnoticed, and a wrongly mounted volume could no longer be swapped back |
| **It writes a fence into etcd's generation key** | Chosen. Every transaction compares that key, and running nodes of 1924d69 stop at its new ID too |

A node with an empty disk could use etcd just before the fence arrives, so no result counts until a connection has answered for 1 s. My first design counted from
the dial. That is wrong: etcd listens before its election, so all waiting requests are answered at one instant. Connections to all members are kept open, or the
loss of the preferred member would add that second to a takeover. Waiting for every registered server instead would let one dead server stop all new broadcasts.

## Serving without records

Membership keeps working in a fenced etcd. Watches continue at the fence and do not list again: a list would erase what a running node knows.
Asking all servers for a segment would cost 1,200 calls for each unauthenticated fetch. Servers publish which windows they store instead, and owners write their
running records back, so a restarted directory node routes viewers and uploads again.

## The restore

My first restore (commit 47eed7a) deleted all records and kept only the window, by those hints. The black-box check was clean until the restore. After it, each
run had 57 to 138 false `stream-offline` answers, so every viewer exited, 48 to 140 retries with a second number, and an ended broadcast that played again.

Holders now also keep their records in a file, at most 0.5 s old, and write them back into the fenced etcd. The restore keeps each stream's highest epoch, which
makes it an ordinary restart of the cluster. Such a record may still be outdated, so three rules hold regardless: its next epoch starts above the number floor, it
proves no absence below the floor for one window, and its tail must be an entry that is known to be saved, because a lost epoch may have reused an orphan's number.

## Limits

- The seeded schedules drive the real state machine and its log entries, but a stand-in for `internal/metadata` that fences at once. The 1 s delay has a unit test only.
- An owner that restarts during a loss cannot show that its last segment was saved, if the backup has lost its disk. Its disk looks the same just before and after the backup's
  acknowledgement. Only a second sync before each acknowledgement would tell them apart; the tail in `held-streams.json` would still lag by 0.5 s.
- A server that reaches etcd later than that second still fences it, but servers with empty disks may have reused numbers by then.
