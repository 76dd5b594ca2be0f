# An encoder's return stopped HLS players

Found by an independent, model-run test of the connectors.

When ffmpeg returned more than 15 s after a crash, the server ended the old broadcast and then started the new one. A reload between the two steps got `EXT-X-ENDLIST`, because
the delay of that tag counted only from the last segment.

A server that sees a broadcast end now also waits 5 s from then. That covers every publisher, unlike a replacement in one step for ffmpeg alone.

At first, a server that saw a broadcast only when it was over did not wait, so that a rewind session got a finished playlist at once. A later model-run test saw early tags there, after the fault of a server.
Such a server now counts from its first sight of the end, unless [the holders know an earlier time](bug-endlist-withdrawn.md#at-another-server).
With 14 sessions at a restarted server, 8 got the tag early before that fix and none after it, in one run each.

Tests: `TestEndOfASilentBroadcastLeavesTimeForItsSuccessor` and `TestServerThatHasNotSeenASilentBroadcastEndLeavesTimeForItsSuccessor`.
