# A restore revived revoked keys and rejected current ones

**Found by** two independent, model-run tests at 074a7c2, of access control and of the operator's tools.

**How it showed.** After etcd returned from a disk image, the restore kept its revoked key and discarded the backup's current one. A key that was replaced
after the backup came back although all servers were running. So did the key of a second takedown with no broadcast in between.

**Cause.** A digest had no age, so the restore wrote one only where etcd had none. Servers wrote back no keys, and kept a takedown only if its last number was higher.

**Fix.** Each rotation and takedown has an order: the time in microseconds, and at least one more than its predecessor. etcd's revision could not serve, because it
rolls back. Every merge is one conditional write that keeps the higher order. A revocation now carries the new digest and order. Up to eight servers keep each in
`replaced-keys.json`; with all servers, a loss would cause a write for every server and stream. Nodes write those and their keys in use back to a fenced etcd, and a
server that starts after the restore does so then. Servers compare takedowns by their epoch.

**A regression of that fix.** A second test changed a key at an upgraded directory node and then at one of 074a7c2, which leaves the order as it is. Servers retained the first key, and
it won the tie against a later backup. Now a server drops a retained key at a revocation without an order, and each directory node raises the order of every key that changed after it, at its start and
every 10 minutes. The last node's upgrade therefore orders all keys. Letting the backup win ties would have revived keys from an older backup. `TestKeyOfAnEarlierReleaseOutranksItsPredecessor` shows it.

**Cost.** One more etcd key for each stream, and one more state file. A batch of revocations has 18 streams instead of 32, and applies as a whole.

**Limit.** Two keys that 074a7c2 wrote have no order. etcd's stays, as before; `TestRestoreKeepsTheNewerOfTwoKeysWithoutAnOrder` is the expected failure.
Neither a digest nor an etcd of that release has a time.

**Test.** `TestNewestKeyOutlastsALoss`.
