# A restarted holder ends a playlist too early

**Found by** an independent, model-run test of HLS with faults.

**How it showed.** A broadcaster ended its broadcast to restart, and the owner or the backup was killed and started again. A playlist there had `EXT-X-ENDLIST` 1.1 to 1.4 s after the last segment
(4 of 4), instead of 15.6 s without the restart. Players stop for good at that tag, although the broadcaster returns in time.

**Cause.** `isPastRestart` takes `SavedAt` for the time of the save. That is only a lower bound, and a restarted holder sets it to the window's duration ago. A server that first sees a broadcast when it is over has no time of the end either.

**Fix.** A last segment that already has the window's age when a server first lists it has an unknown age. The 15 s then count from that first playlist.
Doing so for every segment was rejected: it would delay the [finished playlist of a rewind session](bug-endlist-at-restart.md) by 15 s at each new server.

**Cost.** That delay remains only if [neither the server nor a holder has a record of the end](bug-endlist-withdrawn.md).

**Test.** `TestPlaylistStaysOpenForItsBroadcasterAfterTheRestartOfAHolder`.
