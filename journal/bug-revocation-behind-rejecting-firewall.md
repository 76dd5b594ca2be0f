# A revoked key saves behind a rejecting firewall

**Found by** reading, after [the same mistake](bug-replacement-gives-two-owners.md) in the check of a replaced server. An independent, model-run test with nftables `reject` saved 20 segments with the old key, in 2 of 2 runs.

**How it showed.** Two holders kept their connections to each other, lost etcd, and refused all other connections. A key's replacement was confirmed, and the old key then got 201.

**Cause.** `Revoker.isGone` takes a holder without a lease for stopped if its address gives `ECONNREFUSED`. A firewall's `reject` gives the same error.

**Failed attempt.** Only a removal or a new registration counted as the end of a holder. A takedown after a plain crash then stayed unconfirmed: `TestBroadcastStaysEndedAcrossATakedownAndARestore` got 503 for all of its 45 s,
and `TestTakedownEndsEveryKindOfPlayback` failed too. That 503 is safe, but the attempt was not kept. It would need another confirmation for a crashed holder, such as its partner's promise to stop saving, which was not built.

**Test.** `TestRevokedKeyCannotSaveBehindARejectingFirewall` is an expected failure.
