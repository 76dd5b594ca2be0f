# A restore revived the key of a takedown that every server had on disk

**Found by** an independent, model-run test of the operator's tools at d28f9c4.

**How it showed.** After the backup, 074a7c2 took a stream down, or all servers were replaced after a takedown. If the servers started only after the restore, the key got 201 again.

**Cause.** They wrote back only `replaced-keys.json`, and such a takedown is only in `takedowns.json`.

**Fix.** Each stored takedown that etcd lacks also deletes its key, unless etcd's is later. One of 074a7c2 has no order and gets 2: above that release's keys, which the migration
raises to 1, and below every key of this release.

**Cost.** If a restore of 074a7c2 lost a takedown and that release then created a new key, the upgrade revokes this key too, because neither has a time.

**Open.** During an upgrade, a directory node of 074a7c2 can take down a key of this release. Until the last directory node is upgraded, the files are the same as for a key that followed
the takedown, so it stays valid. `TestRetainedTakedownRevokesItsKeyWithoutAComparableOrder` is the expected failure.

**Failed attempt.** Giving a takedown of 074a7c2 the last order before the restore revoked that key. It also revoked a valid key from after the upgrade, in `TestRetainedTakedownRevokesOnlyAnEarlierKey`.

**Tests.** `TestStoredTakedownRevokesItsKeyAfterARestore`, `TestRetainedTakedownRevokesOnlyAnEarlierKey`.
