# Running broadcasts stopped for lack of a cached key

**Found by** three independent, model-run tests at 074a7c2: a load run with faults, a test of the operator's tools, and one of earlier leads.

**How it showed.** If etcd failed between a handover, a failover or a new key and the next upload, the stream saved nothing until etcd returned. A compaction of a fenced etcd
stopped every broadcast. A flood of wrong keys at one server delayed the first save after its takeovers by up to 30 s.

**Cause.** Only an upload filled the cache. A watch that met a compaction listed again, which cleared the cache and replaced a node's streams by those of the fenced etcd.
All reads of keys competed for one token bucket.

**Fix.** A swap reads the key in its transaction, a server loads the keys of the streams that it owns, and a revocation carries the new digest. After a compaction the cache keeps its entries
and checks each at its next use. A list replaces no state unless etcd still has the node's history. Reads of unverified keys wait in the order of arrival, and those of one stream share a read.

**Cost.** A flood of wrong keys now makes its own requests wait instead of refusing them. An owner that a peer has activated is without the key for up to 0.2 s and one read.

**Tests.** `TestNewOwnerAndNewKeyNeedNoFurtherRead`, `TestOwnerLoadsItsKeyWithoutAnUpload`, `TestCompactionOfAFencedEtcdKeepsWhatNodesKnow` and `TestWrongKeysDoNotDisplaceOtherStreams`.
