# A second restore revokes a valid key of 074a7c2

**Open.** Found by an independent, model-run test of the restore fixes. It is a regression of [cd673ca](bug-stored-takedown-keeps-key.md), which stays because a revoked key saved without it.

**How it showed.** 074a7c2 took a stream down and gave it a new key. After the upgrade and a backup, etcd was lost while the nodes were stopped. The operator ran `restore --without-backup`, started the servers,
and later restored the backup. That key got 401 in both runs, and the command listed its stream as having keys of unknown order. Restoring only the backup kept the key.

**Cause.** After the first restore, a server writes the takedown back as a deletion of order 2. The backup's later key has order 1, like every migrated key.

**Failed attempt.** Giving the deletion order 1 left a taken-down key valid in `TestRetainedTakedownRevokesOnlyAnEarlierKey`, and did not recover this key either.

**Second failed attempt.** Letting the backup's key replace a deletion of order 2 passed the test. But a restore stores its revocation of two ambiguous keys identically, and repeating that restore then revived the older key. Telling them apart needs a new stored value, which was not built.

**Test.** `TestSecondRestoreKeepsAKeyThatFollowedATakedownWithoutAnOrder` is the expected failure.
