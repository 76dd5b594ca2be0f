# An acknowledgement just after a restore had no upload URLs

**Found by** one failure of `TestRestoreBeforeAnyServerRunsKeepsNumbers` on busy cores.

**Cause, by reading.** A recovering server publishes the same flag as one with an unusable certificate, and `upload_urls` omits those. After a restart of the whole cluster, all can have it.

**Fix.** If no URL remains, the acknowledgement names the owner.

**Cost.** If all three candidates really have unusable certificates, a publisher gets a URL that it cannot use.

**Test.** `TestAcknowledgementNamesTheOwnerWhileAllServersAreRecovering`.
