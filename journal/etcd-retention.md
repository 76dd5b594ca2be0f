# Each etcd prefix has a retention rule

**Problem.** `commands/`, `removals/` and `writers/` were never deleted from. `writers/` alone gains 450,000 keys a year if 1,242 nodes restart daily.
They stayed because a deletion makes the condition "this key is absent" true again for a [late write](bug-late-writes.md), and because
[pruning the writers could hide a rollback](bug-pruning-hides-rollback.md).

**Rule.** At most every 30 days, a directory node modifies `collection`, and then deletes the keys that have not changed since the previous collection.
A write that requires such a key to be absent also requires `collection` to be unchanged. A stream without a command log takes its version from that key, so no version recurs.
The clock only spaces the collections; revisions decide what is deleted.

| Option, compared by reasoning | Why it lost |
|---|---|
| A lease on each key | Its expiry modifies nothing that a late write could test |
| A time in each value | It changes three formats, and trusts the clock of each writer |
| One writer key for each node ID | That node, with an empty disk, would write the key into a rolled-back etcd and hide the loss |
| Keep the last 10,000 writers, as 074a7c2 did | A few restarts of the fleet pass a lost checkpoint |
| Delete old `takedowns/`, `key-order/` and `retired/` | A server or a backup can return after any time, and a retired record keeps numbers from being reused. They stay, one for each stream name |

Writers are collected only while every registered server is live, and so has checked its position. A rollback stays hidden from a returning server only if the old copy
of etcd does not list that server, and no node has detected the rollback for two collections, which is at least 30 days. The fault model already assumes that an old copy is started only for a restore.

**Cost.** A command reads one more key. Once in 30 days, the version of the streams without a recent command changes, so a call that has just learned it gets 409.

**Tests.** `TestGarbageCollectionKeepsTheProtectionAgainstLateWrites`, `TestLateCopiesOfAllWritesChangeNothing`.
