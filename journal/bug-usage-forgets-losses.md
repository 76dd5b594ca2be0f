# Usage forgot that a server's share was lost

**Found by** an independent, model-run test of usage, and by a model-run reading. **Fixed.**

**How it showed.** A server lost its disk, and a minute became incomplete. After a restore of etcd it was final again, with 72,000 of 180,000 bytes.
By reading, a process that crashed before its first write, or whose disk refused all writes, left the previous clean stop in `usage-coverage.json`.

**Causes.** Only etcd had the removals and replaced disks. And only the disk of a server said whether it had crashed.

**Fix.** The losses are below the prefix of the members, so each node's watch delivers them. A server keeps those of the last 25 hours in `retained-history.json`, and each node writes them back in a fence.
A server that starts with an empty disk during a fence records a loss, because etcd may lack its predecessor.

The coverage names the process that wrote it. If the registration that a server replaces is that of another process, the time since the last save is lossy. That also detects an older copy of a disk.
A disk without the file gets one before the registration, which tells a first crash from an upgrade.

| Option | Why not |
|---|---|
| Put the losses into the backup | It misses those after the backup |
| Call each minute before a restore incomplete | A whole day could not be billed |
| Refuse to start unless the coverage is written | A server with a read-only disk can still deliver |

**Cost.** A new server that joins during a fence is named as lost for all earlier minutes. A rollback of etcd can mark the minutes of a later clean restart. A fence takes one more read for each node that knows a loss.

**Limit.** A process that has stored nothing is not detected if etcd also loses its registration.

**Tests.** `TestUsageNamesAReplacedDiskAfterARestore`, `TestUsageNamesAServerWhoseLastProcessHasStoredNothing` and `TestPredecessorThatHasStoredNothingMakesItsMinutesLossy`.
