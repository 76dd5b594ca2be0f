# A revoked key kept saving at an owner without etcd

**Found by** an independent, model-run test of access control, at 074a7c2. The documents admitted the first case.

**How it showed.** An owner that was cut off from etcd saved with the old key for as long as the test ran. With one etcd member paused, it did for about 1 s.
After a takedown, a directory node still forwarded fetches to such an owner, which answered 200.

**Cause.** A cached digest was valid until a watch said otherwise, and the admin call only slept for 500 ms.

**Fix.** An owner saves only with a key that it has read at or after the revision of its record; its own swap reads the key too. So it has every change that precedes
its record. For each later one, the directory node sends the current key and takedown to both holders, directly and through each other. The call returns once the owner has
confirmed it, the record has another owner, or the pair cannot save: a holder has restarted, is removed, or refuses connections and has no lease, or the backup has applied the takedown.
An expired lease alone is not enough, because a pair keeps saving without etcd. Former holders are told without a receipt. Directory nodes refuse fetches of taken-down numbers themselves.

**Cost.** A rotation or takedown gets 503 while the owner is unreachable and not replaced, although etcd has the change. If both holders' hosts are gone, a takedown gets 503 until one is removed or returns.
An owner of 074a7c2 cannot confirm, and is treated as before.

**Tests.** `TestRevocationsReachHoldersWithoutEtcd` and `TestRevocationNeedsTheOwnerUnlessThePairCannotSave`.
