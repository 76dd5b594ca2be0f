# Revoked keys saved segments if the servers started after a restore

**Found by** an independent, model-run test of the operator's tools at d28f9c4.

**How it showed.** 600 keys were replaced after the backup. All nodes stopped, etcd was restored, and the nodes started. 32 of 40 probed revoked keys got 201.

**Cause.** `FinishWriteBack` ended the wait for a server while its keys were still being written back. Each write slept for the 500 ms of a revocation, so a server wrote 64 keys a second.

**Fix.** A server stays awaited, and reads no stream record, until etcd has its keys. Uploads get 503 meanwhile. It writes 32 batches of 18 keys at a time, and a retry omits the finished ones.
The sleep is gone: an owner reads the key with its record. A rerun with 6,000 keys passed.

**Cost.** The first start after a restore waits for that write-back. Its revocations bypass the rate limit of the admin calls.

**Open.** A server omits keys whose order exceeds the restore's floor, which happens if a directory node's clock was ahead by more than the time from the revocation to the restore.
Removing that filter passed the package's key tests, and is not merged: by reading, such a key from a late server would then replace one that was created after the restore. `TestRetainedTakedownRevokesItsKeyWithoutAComparableOrder` is the expected failure.

**Test.** `TestServerIsAwaitedUntilEtcdHasItsRevocations`.
