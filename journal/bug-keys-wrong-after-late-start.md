# Keys are wrong at first if servers start over 315 s after a restore

**Open.** Found by an independent, model-run test of the restore fixes. d28f9c4 has it too.

**How it showed.** 40 keys were replaced after the backup. All nodes stopped, an empty etcd was restored, and the nodes started 325 s later. In different orders of starts, 1 to 6 of 10 current keys got 401.
When 2 of 12 servers started 10 s before the others, 1 of 30 revoked keys got 201, in both runs. Controls that started 5 s after the restore had neither.

**Cause.** The awaited servers share a lease of `WriteBackTime`, which starts at the restore even if no server runs. After it, nodes take the backup's key as final until a server writes a later one back.

**Considered, not built.**

- Start that lease with the first server. Until then the awaited keys need to exist without a lease, and one server must attach all of them to it, in several transactions that survive its crash.
  Provisional records and removals depend on the same keys, and that change of the restore protocol could not be tested in the time available. It would not cover a server that starts 315 s after the first.
- Await servers without a limit. One that never returns would then block new broadcasts until its removal.

**Test.** `TestKeyOfTheBackupIsNotFinalIfServersStartAfterTheWriteBackTime` is the expected failure.
