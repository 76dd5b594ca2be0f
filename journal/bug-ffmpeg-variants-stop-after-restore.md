# After a restore and a crash of servers, fMP4 variants saved nothing more

**Found by** an independent, model-run test of publishers, in a random fault run.

**How it showed.** etcd was restored, and 6 s later three of four servers crashed for 3 s. Six of 16 runs then got "the initialization section has not arrived" until they ended.

**Causes.** A restore omits the run's record, and nothing stored it again. A server without it reads the window, but took a failed listing for an empty one, and stored the variants as those of a new run.
Their declaration then looked for the section without the rendition's name, and so never in the window.

**Fix.** A failed listing repeats the attempt, and counts as an outage, so the file is held. The declaration passes the name. The next file after a restore stores the cached record again, in the background.

**Result.** None of 16 runs stopped. **Cost:** one write to etcd for each run after a restore.

**Tests.** `TestVariantsContinueAfterTheLossOfTheirRecordAndAFailedListing`, `TestRunningEncoderStoresItsRecordAgainAfterARestore`.
