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

**Correction.** A later test showed that the real ingress [sends no probe](bug-regressions-at-becdeae6.md), so the break before the first frame is still open. That contradicts the one run above.

**Cost.** One probe a second on a silent RTMP connection, and one small allocation for each frame.

**What remains.** At another ingress, a reconnect is still refused while the backlog takes over 1.5 s, because the owner cannot tell a backlog from a live encoder. `TestReconnectAtAnotherIngressWaitsForASlowBacklog` is an expected failure.
A TCP proxy answers the probes itself, and only Linux reports their age. A half-open connection without a frame then still holds the stream for 12 s.

**Tests.** `TestReconnectIsNotRefusedForTheBacklogOfItsPredecessor`, `TestEncoderWithoutMediaIsResponsiveUntilItsPathBreaks`.
