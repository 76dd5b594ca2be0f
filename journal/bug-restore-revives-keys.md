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
it won the tie against a later backup. Now a server drops a retained key at a revocation without an order, and each directory node raises the order of every key that changed after it, at its start.
At first it did so every 10 minutes too, for ever. The last node's upgrade therefore orders all keys. Letting the backup win ties would have revived keys from an older backup. `TestKeyOfAnEarlierReleaseOutranksItsPredecessor` shows it.

**Cost.** One more etcd key for each stream, and one more state file. A batch of revocations has 18 streams instead of 32, and applies as a whole.

**Keys without an order.** Neither a digest nor an etcd of 074a7c2 has a time, so two of its keys cannot be ordered. A restore kept etcd's, which may be the revoked one. It now revokes both and lists the streams,
whose keys the operator creates again. A key that a running node uses still wins, over a key from before that node's read. `TestRestoreRevivesNeitherOfTwoKeysWithoutAnOrder` replaces a test which required the
backup's key, although the same inputs occur when etcd's is the newer one.

**Test.** `TestNewestKeyOutlastsALoss`.
