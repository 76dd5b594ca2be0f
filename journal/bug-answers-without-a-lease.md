# Nodes without etcd refused public streams and sent canceled raids

**Found by** an independent, model-run test of the site's API.

| How it showed | Cause | Fix |
|---|---|---|
| A node without etcd answered 403 for a stream that had become public | Only a success needed a lease | A 403 needs one too, and is otherwise a 503. Directory nodes renew a lease from etcd for that |
| A server without etcd sent its audience into a raid that had been canceled 18 s before | It kept the raids of its watch | It withdraws the headers within 5 s. When etcd returns, it first compares its raids with a read, because the watch may resume later |
| A held HLS reload was redirected with a signature that had expired meanwhile, and got 403 | The redirect copies the signature | It gets 503 if the signature lasts less than 2.5 s, and the player's retry has the renewed one |

**Rejected.** A raid could be a field of the policy, which leases carry between servers, and would then outlast an outage of etcd. Each cancellation would need the confirmation of a takedown.
A raid that is not followed leaves its viewers at their stream, which is the smaller harm.

**Cost.** Each directory node reads etcd once more every 1.5 s. In an outage of etcd, directory nodes answer a wrong signature with 503, and a raid is delayed, or lapses 30 s after its switch.

**Tests.** `TestForbiddenNeedsACurrentPolicy`, `TestNoticeNeedsEtcdAndACurrentWatch`, `TestHeldReloadIsNotRedirectedWithAnExpiredSignature`.
