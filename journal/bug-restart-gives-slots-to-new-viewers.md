# A restart of all nodes gave admitted viewers' slots to new ones

**Found by** an independent, model-run test of restores on a full cluster. In three runs, 17, 10 and 11 of 37 admitted viewers got only `no-capacity` 30 to 38 s after a restore, while new ones played. Without waiting joins none did. 074a7c2 lost 15 of 103.

**Cause.** Priority was kept in memory. A directory node detects a server's restart by its previous report, which it loses if it restarts too. Admitted viewers back off for 1 to 4 s, and new ones filled the servers within 0.7 s.

**Fix.** A server stores its viewers' rate in `restart-reserve.json`, rounded up to 5% of its capacity. Its next run keeps that rate from new viewers, less each displaced viewer that it has served.
The reserve ends after 6 s without a resume request, and after 30 s at most. Neither time runs while the server refuses playback after a loss of etcd's data.

**Not built:** refusing every new viewer for 4 s. That also stops joins on a nearly empty cluster, and can end before the streams are live again.

**Measured.** With the fix, 0 of 37 `bitlark watch` viewers lost their slots in each of two restores and two restarts of 5 s, and 0 of 104 API viewers in one restore. A simultaneous restore without it lost 17 of 37.

**Cost.** If a crashed server's viewers have resumed elsewhere, their former share stays closed to new viewers for those 6 to 30 s. The file is written at most twice a second, when the rounded rate changes.

**Limits.** A server with an empty disk reserves nothing. Nor does the reserve wait for viewers that reach no server in its first 6 s, as when they know only directory nodes that start later. `TestRestartedServerKeepsCapacityForViewersThatReturnLate` is an expected failure.

**Open: an outage while the servers run.** An independent, model-run test of the fix blocked all public ports for 15 s. 22 and 16 of 37 viewers lost their slots, 16 at 557202e, and 19 of 36 if a restart followed. So did 7 of 37 in a restore that followed restarts in the fence.
Slots expire after 10 s, although their tokens last 30 s, so the reserve is 0. With one restart in the fence, 14 to 16 lost their slots, with and without the fix; that is not traced. The Go viewer also logged waits of 7.5 to 16 s, beyond the 6 s. No further fix was tried. `TestServerKeepsCapacityForViewersThatCouldNotReachIt` is an expected failure.

**Tests.** `TestRestartedServerKeepsCapacityForItsReturningViewers`, `TestRestartedServerAdmitsNewViewersOutsideItsReserve` and `TestRestartReserveExpires`. They pass the rate on in memory; only the runs above covered the file.

## A server that nobody remembers

With an empty disk, a server learns its former viewers from a directory node. If those had restarted too, it reserved nothing. That was found by reading.

A server that replaces its predecessor's registration with an empty disk now keeps its whole capacity for displaced viewers, until a directory node answers, or no resume has arrived for 10 s, and for 30 s at most.
A directory node also answers "none", if the predecessor's last report had no viewer, or if it has itself run for 30 s without one.

**Cost.** After such a double fault, that server admits no new viewer for 10 s or more, even if it had none. **Limits.** It does not wait for viewers that are silent for longer. If etcd has lost the predecessor's registration too, the server looks like a new one.

**Failed:** always 30 s. After a restore with only empty disks, the whole cluster refused ffmpeg's join, which `TestRestoreNeverReusesANumber` showed.

**Tests.** `TestServerThatNobodyRemembersKeepsCapacityForItsFormerViewers`, `TestDirectoryNodeDeniesFormerViewersOnlyWithEvidence`, and on real processes `TestServerWithAnEmptyDiskAdmitsNewViewersOnlyIfADirectoryNodeRemembersIt`.
