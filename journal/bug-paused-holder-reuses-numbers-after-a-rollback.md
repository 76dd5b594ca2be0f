# A paused holder reused numbers after an undetected rollback

**Found by** reasoning about [delayed swaps](bug-external-etcd-behind-a-proxy.md), and then shown on processes with etcd 3.7.4, also with the last release. It needs no proxy.
etcd is copied while the owner is paused. The backup takes over and saves number 2, its pair is killed, and etcd starts from the copy. The owner resumes, and saves another upload as number 2.

**Cause.** Only an epoch without a seal started above the cold-start minimum, because "a running holder would have detected a rollback". A holder that was paused or partitioned has not seen the lost epoch.

**Fix.**

- An epoch that replaces the partner starts above that minimum, unless the partner has confirmed the old epoch since the cold start. Its swap conflicts if the minimum has changed.
- An owner starts no entry after a pause of 1 s until its backup has confirmed the epoch, nor while the backup is silent for 2 s or has restarted.

| Attempt | Result |
|---|---|
| Only the first rule | Still reused. The owner sent the next upload before its failover, and a takeover keeps the entry in flight |
| Drop that entry at such a jump | Rejected, by reasoning. A backup that was only paused would deliver it, so an upload would have two numbers without any rollback |
| No entry after 3 s without a confirmation, unless the server lacks CPU time | Still reused. A server that resumes from a pause counts as lacking CPU time |
| **Both rules** | The number jumped in 2 of 2 runs |

**Tests.** `TestPausedHolderReusesNoNumberOfAnEpochThatARollbackHasLost` fails without either rule. `TestSwapThatReplacesAPartnerConflictsAfterAColdStart`.
`TestOnlyAnEpochWithoutASealStartsAboveTheColdStartMinimum` now has a minimum from before the holders' last confirmation, instead of a constant.

**Cost.** Numbers jump, with a marker, if a holder fails during an etcd outage that ends with a cold start. Its survivor cannot tell that from the run above.
The first rule [has since been narrowed](bug-crash-with-an-etcd-member-abandons-a-segment.md), because it also applied to an ordinary crash.
With an external etcd, such a failover takes one more round trip. After a pause, the first save waits for one ping.

**Remainders,** by reasoning. Each needs an undetected rollback, and the loss of every node that has seen the later epoch. [The last two are fixed](numbers-after-a-cold-start.md).

- An entry that a partitioned owner sends within those 2 s keeps its number. The lost epoch has the same upload there, unless the publisher has skipped or changed it.
- If both holders outlast a lost forced failover, they later reserve its numbers.
- A proxy can delay the only transaction of a sealed swap until after the rollback.
