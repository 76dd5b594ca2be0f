# A replacement with the id of a cut-off holder gave a stream two owners

**Found by** an independent, model-run test of the core at 557202e.

**How it showed.** Both holders were cut off from etcd, kept saving, and were listed as `down`. A replacement started with one holder's `id`, an empty disk and another address. Both sides then acknowledged uploads,
and the old owner answered 404 for the other side's segments. After a partition of 380 s, 133 of 133 acknowledged segments of the window got 410. The original server exited as the duplicate.

**Cause.** Registration took an unanswered probe for a stopped process. Jumps, votes and revocations all take a new boot ID for proof that the old process has ended.

**Fix.** A server with an empty `data-dir` and a new `peer-address` registers only if the old address answers with another boot ID, or after `bitlark remove`. Until then it waits and logs why.
The case then had one owner and no 404, with three and with nine servers, and the original kept running. The variant of 380 s was not repeated. A replacement still waited after its own restart, and served 2.6 s after the removal.
A moved disk and an empty disk at the same address needed no removal.

| Option | Why not |
|---|---|
| Require the voters for a jump after a report of an empty disk | Not built. A voter can be replaced in the same way, and three servers have no quorum, so two lost disks would stop a stream for good |
| Also wait with a used `data-dir` | Every container that restarts with its volume and a new address would need an operator |
| Also wait at the same address | The probe reaches the new process. Every replaced disk would need an operator |

**Cost.** An empty replacement at a new address needs `bitlark remove`, or a new `id`.

**Still open.** The last two rows: a DNS name that moves to the replacement, or a copy of a running server's disk. Each gives the same observations as an ordinary restart.
`TestReplacementWithTheAddressOrACopiedDiskOfASilentServerWaits` is the expected failure. By reading, the rule also needs the old registration, which an etcd that has lost its data lacks.

**Tests.** `TestReplacementOfASilentServerWaitsForItsRemoval`, `TestReplacementOfAStoppedServerNeedsNoRemoval`.

## A firewall that rejects

**Found by** an independent, model-run test of the first fix, which took a refused connection for proof of a stopped process. With nftables `reject` instead of `drop`, both sides acknowledged uploads in 2 of 2 runs.

**Fix.** `ECONNREFUSED` is no longer proof. In one run of that case, the stream had one owner and 27 of 27 fetches got 200. The cost is a `bitlark remove` also after a crash on a reachable host.

**Test.** `TestRefusedConnectionDoesNotProveThatAServerHasStopped`.

[Revocations](bug-revocation-behind-rejecting-firewall.md) make the same assumption. By reading, so does `pollUploads`, whose report could then omit `incomplete`.

## Open: after a restore

An independent, model-run test cut off both holders, restored etcd, and started an empty replacement. It registered at once, because the restored etcd had no registration of its predecessor, which exited after the partition in 2 of 2 runs.
60 s showed no second owner and no loss. No fix was tried; the restore's awaited addresses could take the registration's place. `TestReplacementOfASilentServerWaitsAfterARestore` is an expected failure.
