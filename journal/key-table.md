# Every server keeps the whole table of replaced keys and takedowns

**Problem.** At 61c0118 eight servers kept each replaced key, and wall clocks ordered the keys. Four expected failures showed the result.
A restore revived a key once its eight servers had left, or if a takedown's clock was ahead. A second restore revoked a valid key of 074a7c2.
Running broadcasts waited while each server checked all of its keys. Each takedown also copied and rewrote all earlier ones on every server.

**Rule.** Every node follows one table with one cursor, and every server appends it to `key-table.log`. A restore merges etcd, the backup and the tables of all servers.

- A key's order is a counter of its stream. Its base is 2^52 plus the generation's floor, which is above every clock reading that 61c0118 has stored.
- The order is even only for a first key. So the table is a function of etcd's contents, and all current nodes have the same one.
- The cursor is the revision of the last change. A node reads the missed revisions of `revocation` backwards, and lists only after a compaction or 32 missed changes.
- In a fence a node writes its table in chunks that are named by their digest, and only those that etcd lacks.
- A restore stores the digest of its result. A server with that table moves its cursor and reads no key.

## Options

Compared by reasoning, unless a figure says otherwise.

| Option | Verdict |
|---|---|
| Take only the copy with the highest cursor, as first planned | Unsound; see below |
| Merge by entry, with counters | Chosen. It gives the same result wherever the highest cursor is right |
| Catch up by a watch from the cursor | The cursor of a quiet table is soon compacted, so one missed change would cause a list |
| One conditional write for each entry in a fence | 1,200 servers with 10,000 entries send 12 million writes |
| First keys in the table too | Each would reach every node, at 18 for each round trip of a directory node |
| A snapshot as one line of the log | One flipped bit would lose the whole table instead of 16 entries |

The highest cursor fails in three cases. The first restore may have lacked the backup: etcd then has the higher cursor, and the backup has the takedowns.
A server without etcd confirms a change that it has received directly, beyond its cursor. Files of earlier releases have no cursor.

**A wrong guess.** The first merge discarded whatever a copy without a takedown of 074a7c2 said about that stream's key. `TestMergeKeepsOnlyTheLatestKey`
showed that this also discarded a deletion, which may stem from a later takedown. Only keys are discarded now.

## Measured

`BenchmarkStateChange`, and the same loop over the code of 61c0118. Milliseconds for one change, including its sync, in three alternating runs on three cores of an AMD EPYC with a shared virtual disk.

| Stored entries | Takedown, before | After | Broadcast start, before | After |
|---|---|---|---|---|
| 100 | 1.2 to 1.4 | 0.47 to 0.70 | 1.5 to 2.1 | 0.46 to 1.03 |
| 10,000 | 14.5 to 15.9 | 0.44 to 0.48 | 23 to 26 | 0.36 to 0.76 |
| 100,000 | 185 to 222 | 0.31 to 0.42 | 229 to 323 | 0.33 to 0.43 |

A log is still rewritten at each start of its server, after a failed write, and whenever it has doubled.

## Cost

- Every node has an entry for each stream whose key was ever replaced, and for each key from before the upgrade, whose predecessors are unknown.
- A node without a cursor lists all keys once before it answers. That is each new server, and each start of a directory node.
- The key that follows a takedown is a change of the table now, so its call needs one server's disk.
- No server confirms a key change once it has detected a loss of etcd's data. The change may come from the old copy, whose counters are behind.

## Limit: keys of earlier releases without an order

074a7c2 stored only a digest. Take a backup with key A and an old copy of etcd with key B. The histories "A, backup, B, copy" and "B, copy, A, backup"
give the same two digests, and such a backup has no revision. Keeping either key revives a revoked one in one history, and keeping neither refuses a valid one in both.

The same holds for one value of 61c0118. It stored each takedown of 074a7c2 that a restore lacked as a deletion of order 2, without the takedown's epoch.
A backup with a takedown and a later key cannot show whether that deletion is its own takedown or a still later one.

The safe answer is to revoke the key and to list its stream, because a new key repairs that and nothing repairs a leak. `TestRestoreRevivesNeitherOfTwoKeysWithoutAnOrder`
and the last cases of `TestMergeKeepsOnlyTheLatestKey` assert it. A restore of this release stores the takedown itself, so a second restore keeps the key.

## Limit: no copy is left

A change is acknowledged once etcd and one server have it on disk. If both are lost before it reaches another server or a backup, the remaining state is that of a cluster without the change.

## Replaced tests

| Test | Now |
|---|---|
| `TestRetainedTakedownRevokesOnlyAnEarlierKey` | Cases of `TestMergeKeepsOnlyTheLatestKey`. It kept a key of 61c0118 against a takedown of 074a7c2 that the backup lacks, while an expected failure required the opposite for the same input. That key is revoked and listed; one of this release stays |
| `TestKeyOfAnEarlierReleaseOutranksItsPredecessor` | `TestCurrentKeyWithoutAnOrderOutranksTheBackupOfItsRelease`. The former had 074a7c2 write beside upgraded nodes, which no longer happens |
| `TestKeysInUseAreWrittenBackBeforeRetainedKeys` | Deleted. A restore waits for the whole report of each server |
| `TestWriteBackChecksThousandsOfKeysInOneRoundTrip` | `TestWriteBackTimeIsIndependentOfTheKeysThatEtcdHas`, which allows no request instead of 32 |
| `TestReplacementOutlastsTheServersThatRanDuringIt` | The server is really stopped during the replacement, with and without a compaction |
