# The Go viewer delivered a gap or another channel without a marker

**Found by** an independent, model-run test of the clients: after `ErrStreamOffline` or `ErrBroadcastEnded`, a switch delivered segment 4 after
segment 1, or another stream, with `Discontinuity` false.

**Cause.** The viewer had dropped its token and position, so the request was a plain join, and it copied the server's header.

**Fix.** The viewer sets the marker itself whenever a delivery is not the successor of its previous one, or follows a switch. It also
[keeps its token](bug-switch-gives-up-slot.md).

**Test.** `TestViewerMarksEveryDeliveryThatDoesNotContinue`.
