# A proxy hid the start of an external etcd

**Found by** a model-run review of the fault model. **Symptom:** behind a proxy that keeps its connections open, etcd could start from an old copy without raising the
minimum number. If no running node had seen the lost changes, a stream reused its numbers.

**Cause.** A node compared the [uptime lease](external-etcd-starts.md) only after one of its connections had changed.

**Fix.** A node measures the lease before each swap that follows no seal, and every 2 s for key changes and takedowns. Concurrent swaps share one request.

| Option, by reasoning | Result |
|---|---|
| Repeat the whole comparison with the stored expiry | An answer that takes over 1 s counts as a start, and so does a node with another clock. Each swap would then conflict with its own raise, and no broadcast would start |
| Check after the swap | The record is stored by then, and its backup may take over with those numbers |
| **Ask whether the leader is older than the node's own last measurement** | Chosen. It needs one request and one clock. Only a doubt leads to the whole comparison |

**Tests.** `TestNodeDetectsAStartOfAnExternalEtcdBehindAProxy`, `TestIdleNodeDetectsAStartOfAnExternalEtcdBehindAProxy`, and for the first option
`TestSlowAnswersOfAnExternalEtcdAreNoStart`. They renew the lease as a start does, and run no proxy.

**Cost,** only with an external etcd: one round trip for each new broadcast and forced failover, and one request every 2 s for each node.

**Remainder.** A transaction cannot depend on the leader's identity. So a proxy can still hold one swap, for its timeout of 10 s, and send it to a restarted etcd.
Numbers are reused only if in those 10 s another pair starts the same stream, saves a segment and loses contact, and etcd then starts from a copy that has everything that the first node has seen.
