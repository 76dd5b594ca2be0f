# A change of voters never ended

**Found by** a model's reading of the code, and reproduced in the simulation.

**How it showed.** The voters changed while the backup had no etcd. After the loss of both holders and of the previous voters, six running voters could not jump.

**Cause.** The previous voters stay in the record until the backup reports the new revision. It learned that only from etcd, and 074a7c2 reports no revision. No further change began meanwhile.

**Fix.** The owner sends the record to its backup, which adopts a later revision of the epoch that it holds. A backup without a revision counts no votes, so nothing waits for it.

**Cost.** One message for each change of voters.

**Tests.** `TestVotersChangeWhileTheBackupLacksTheMetadataStore` and `TestVotersChangeWhileTheBackupReportsNoRevision`. `TestBackupWithOutdatedVotersSavesNothingAfterAJump` now also drops that message, to keep its backup outdated.
