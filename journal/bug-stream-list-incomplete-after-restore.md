# The stream list omitted live streams after a loss of etcd's data

**Found by** an independent, model-run test of restores, as a lead. It was then reproduced on separate processes.

**How it showed.** While a restore awaited a live stream's holders, the list answered 200 without it, and its `/health` had `"live": false`. A join correctly got 503.

**Cause.** Both ignored every error of their wait for etcd, so that they work in an outage. That included the errors which say that etcd itself lacks records.

**Fix.** The list answers 503 while etcd is fenced or a restore awaits servers. So does `/health`, unless the stream is live, and `bitlark status` has a warning beside its counts.
A directory node remembers that state and refreshes it every 2 s during the wait, so an etcd outage does not make the list look complete.

| Option, compared by reasoning | Why it lost |
|---|---|
| A field that marks the page as incomplete | Existing clients ignore it, and would show the streams as offline |

**Cost.** A site must use its cached list from the fence until the restore, and then for up to 315 s. If etcd fails again during that wait, the 503 lasts until it returns.

**Tests.** `TestRestoreWithoutABackupWaitsForStoppedServers`, whose new checks failed before, and `TestStreamsAreCompleteOnlyAfterTheWriteBack`.
