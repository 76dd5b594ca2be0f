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

## A swap that the proxy delays

**Found by** an independent, model-run test of the fix above. A proxy held one pair's swap for 4.5 s. Meanwhile etcd was copied, another pair saved number 1 and was killed,
and etcd started from the copy. Number 1 had two contents in 2 of 2 runs.

**Cause.** The uptime check preceded the swap's only transaction. We had called that an assumption, because a transaction cannot depend on the leader's identity. That excludes only designs with one transaction.

| Option, by reasoning | Result |
|---|---|
| Each holder checks before its first number, and abandons the epoch after a raise | Not built. It changes the ownership protocol and its model |
| A marker, the check, and then the swap on the condition of the marker | The proxy can delay the second transaction instead |
| The same, and a node that finds a foreign marker raises the minimum number | Numbers would jump whenever two servers race for a stream |
| **The marker is the whole swap, and a node that finds one completes it** | Chosen. A delay of the first transaction meets the check. A delay of the second has the outcome of a copy from after the swap |

**Fix.** `internal/metadata/pendingswap.go`. Embedded etcd and sealed swaps keep one transaction.

**Measured** with etcd 3.7.4 and a gRPC proxy, one run each. With the first transaction delayed, the number jumped. With the second delayed, the other pair got 503, and number 1 had one content.

**Tests.** `TestSwapThatAProxyDelaysAcrossAStartOfAnExternalEtcdConflicts`, `TestUnsealedSwapCompletesOneThatAProxyDelays`, `TestOutdatedPendingSwapIsNotCompleted`.

**Cost,** only with an external etcd: one more write for each epoch without a seal.

## Only unsealed swaps completed a pending one

**Found by** reasoning, and by an independent, model-run test of the fix above.

- A holder that the delayed swap replaces could return during the delay. Its sealed swap ignored the pending one, and its lease made other nodes discard it. A rollback then reused its numbers.
- A pending swap that its server had abandoned stayed until the stream's next start. That start revived the dead broadcast, and got 503 for 4 s, or for 10.7 s if the holders were killed.

**Cause.** The swap was decided by its second transaction, although the copy of etcd could already contain the first.

| Option, by reasoning | Result |
|---|---|
| Each holder checks before its first number | It needs no pending swap, but changes the ownership protocol, and adds a request to each first sight of an epoch |
| Discard a pending swap after some time | The delayed transaction can still reach the copy, so time would grant a right |
| **The first transaction decides, and every access to the record completes it** | Chosen. Package `ownership` still sees one atomic swap with an unknown outcome |

**Fix.** The first transaction has the conditions on the replaced holders, and the second no longer has them. Reads, listings and sealed swaps complete a pending swap first,
so a holder that returns finds the new epoch. The scan for abandoned streams lists the records.
A server whose swap has failed now keeps the stream's state until a read has succeeded. It used to forget the stream during an outage, also with embedded etcd, and so never ran the epoch's timeouts.

**Tests.** `TestSealedSwapDoesNotOvertakeOneThatAProxyDelays`, `TestReadCompletesAPendingSwapWhoseReplacedHolderHasReturned`, `TestPendingSwapRequiresThatTheReplacedHoldersHaveStopped`,
`TestListingCompletesAnAbandonedPendingSwap`, `TestOwnerLearnsOfItsSwapAfterAnOutageThatHasHiddenTheOutcome`. `TestOutdatedPendingSwapIsNotCompleted` lost its case of a live holder, which is now the opposite rule.

**Cost,** only with an external etcd: one more key in each read and sealed swap, and no further round trip.

**Remainder,** by reasoning. An election or a takedown discards a pending swap. Numbers can still be reused if one of those, a later epoch, the loss of all its holders and the rollback
all fall within the delay of one request.
