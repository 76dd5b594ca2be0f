# A new server served a taken-down window after a restore

**Found by** an independent, model-run test of the [wait for every former server](bug-missed-takedown-after-etcd-loss.md).

**How it showed.** Only a stopped owner had the takedown. The backup and a new, empty server started in the fence, and etcd was restored. Window fetches at the new server got 200 in 4 of 4 runs.

**Cause.** The empty server knew no stopped server, so it completed its recovery in the fence, and that outlasted the restore. A repair then gave it the window.

**Fix.** A server without a list of former servers repeats its recovery when the restore restarts its services. One run of the case then had no 200.
A guard on repairs was considered and not built: it would leave each window with one copy during the wait.

**Cost.** Such a server answers playback with 503 while the restore awaits servers, like one that starts after the restore.

**Test.** `TestTakedownThatOneStoppedServerHasOutlastsALossOfEtcd`, "empty disk through the restore".
