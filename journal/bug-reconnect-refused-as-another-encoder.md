# An encoder's reconnect was refused as another encoder

**Found by** an independent, model-run test, as two leads. Both were then reproduced with ffmpeg over RTMP, an ingress and a cluster of three servers.

| Case | Refused before | After |
|---|---|---|
| The ingress is cut off for 6.5 s. The encoder is killed after about 2 s of that, and reconnects at once | 2 of 3 | 0 of 3 |
| The path of an encoder is dropped before its first frame, and it reconnects at once | 1 of 1 | 0 of 1 |
| A second encoder, while the first has a working path and no frame yet | 1 of 1 | 1 of 1, as intended |

| Cause | Fix |
|---|---|
| The wait of 3.5 s for a busy stream began before the first request, so an outage used it up. The previous connection then uploaded its backlog | It begins at the first answer |
| A backlog that takes over 1.5 s outlasts that wait | The ingress waits again while its own previous connection of the stream is silent, for 10 s in all. A refusal at that limit says that the cluster is unavailable |
| A half-open RTMP connection got heartbeats for the 10 s in which its first frame is due | As [with SRT](bug-exited-srt-caller-holds-stream.md), they need a recent packet. TCP sends a keepalive probe after 1 s of silence, and `TCP_INFO` has the age of its acknowledgement |

Not chosen: an RTMP ping, which an encoder need not read before its first frame; and a close after few unanswered probes, which would end connections that recover.

**Two faults of that fix**, found by a later independent, model-run test:

| How it showed | Cause | Fix |
|---|---|---|
| The real ingress sent no probe, which contradicts the one run above | The code expected `*net.TCPConn`, which only its test's listener returns | It uses the socket's methods, and shares the unwrapping and the `TCP_INFO` reader with the HTTP server. The test has the node's listener |
| Beside a half-open connection, a competitor got `unavailable` after 10 s instead of `busy` | The ingress waited for any silent predecessor | It also requires unsaved parts, before or after the attempt |

Both were then run on real processes, through a relay that delays or drops packets, once for each case. The encoders had 5 to 8 s of lookahead, except in the last row and one case of the fourth.

| Case | Result |
|---|---|
| The path breaks before the first frame: ffmpeg with RTMP and RTMPS, and GStreamer | The reconnect opens 3.0 to 3.7 s after the first connection, in 4 of 4 |
| A healthy ffmpeg or GStreamer, with round trips of 0 to 2 s, and competitors | It keeps the stream, and each competitor gets `busy`, in 7 of 7 |
| A loss of all packets for 1 s, and a competitor | The same |
| A round trip of 4 s, or a loss of all packets for 5 to 9 s, without a competitor | The encoder runs to its end, in 5 of 5 |
| A competitor beside a half-open connection, after the reconnect | `busy` after about 3.5 s, in 3 of 3 |

**Cost.** One probe a second on a silent RTMP connection, and one small allocation for each frame.

**What remains.** At another ingress, a reconnect is still refused while the backlog takes over 1.5 s, because the owner cannot tell a backlog from a live encoder. `TestReconnectAtAnotherIngressWaitsForASlowBacklog` is an expected failure.
A TCP proxy answers the probes itself, and only Linux reports their age. A half-open connection without a frame then still holds the stream for 12 s.

**Tests.** `TestReconnectIsNotRefusedForTheBacklogOfItsPredecessor`, `TestCompetitorIsRefusedAsBusyBesideAHalfOpenConnection`, `TestEncoderWithoutMediaIsResponsiveUntilItsPathBreaks`.
