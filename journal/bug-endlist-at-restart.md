# An encoder's return stopped HLS players

Found by an independent, model-run test of the connectors.

When ffmpeg returned more than 15 s after a crash, the server ended the old broadcast and then started the new one. A reload between the two steps got `EXT-X-ENDLIST`, because
the delay of that tag counted only from the last segment.

A server that sees a broadcast end now also waits 5 s from then. That covers every publisher, unlike a replacement in one step for ffmpeg alone. A server that first sees a broadcast
when it is over does not wait, so a rewind session still gets a finished playlist at once.

That exception is a known issue: a later model-run test saw early tags after the fault of a server. A fix needs the time of the end in the replication protocol, which was not tried.

Tests: `TestEndOfASilentBroadcastLeavesTimeForItsSuccessor`, and the expected failure `TestServerThatHasNotSeenASilentBroadcastEndLeavesTimeForItsSuccessor`.
