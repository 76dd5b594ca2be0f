# A server with a slow inbound link refused its viewers

**Found by** an independent, model-run test of the changes for [packet queues](packet-queue-recovery.md).

**Symptom.** The packets from other nodes to one of three servers were limited to 1.2 Mbit/s. It refused its 30 viewers for 10 s, although the other servers were idle.

**Cause.** `Hub.GetQueueDelay` measures what one server receives, so it cannot tell that server's link from a queue that all share. Every stale replica then caused a general refusal.

**Fix.** Behind a shared queue, a request follows the previous response by at least a round trip through it. A viewer whose request follows sooner than the one-way delay, and within 100 ms, is not behind it.
For 6 s it gets no refusal for the queue, and goes to a standby if its lookup fails. The budget for redirects still applies. HLS players give no such measurement, so they get a lookup despite congestion.

| Version | Refusals | Skipped segments |
|---|---|---|
| 03ac1ae5, three runs | 0 | 0 to 5 |
| With the bug, two runs | 121, 114 | 164, 160 |
| Only the current request counts. **Failed:** the lookup waits in the queue, and the refusal's hint lengthens the next gap | 118 | 149 |
| The measurement lasts 6 s | 13 | 36 |
| **A failed lookup leads to a standby,** two runs | 0, 0 | 1, 19 |

**Tests.** `TestServerWithASlowInboundLinkRedirectsViewersThatBypassTheQueue` and `TestCongestionAloneRefusesNoHLSPlayer`.

**Cost and limits.** Each slot has 24 bytes more. The runs behind a shared packet queue were not repeated, and HLS players add handshakes to one, as at 03ac1ae5.
Such a server still refused joins, viewers with a round trip of 100 ms or more, and viewers that share its slow link.

## Joins and distant viewers

The server cannot tell whose queue it is, but its directory nodes can, because they hear all servers. A queue of over 0.1 s now makes the server [slow](slow-servers.md) after 2.2 s.
If few others are, heartbeats say so, and it treats every viewer as not behind the queue. It also leaves the entry list, and its replicas are drained. Until that verdict arrives, it refuses as before.

A join whose lookup times out there goes to a standby at once.

Measured on real processes in network namespaces, once each: one of six servers had 18 viewers of six streams of 1 Mbit/s, and all its incoming packets were limited to 1.2 Mbit/s with a queue of 0.4 s. It got 40 joins in 20 s.

| Version | Refused joins | Typical later join, s | Failed requests of viewers | Skipped segments |
|---|---|---|---|---|
| Before | 35 | Refused | 21 | 56 |
| The verdict | 1 | 1.7 to 2.9 | 0 | 36 |
| **And no wait for a proof after a failed lookup** | 2 | 1.4 to 1.6 | 0 | 36 |

The refusals were in the first 3 s. Viewers still skip segments.

**Tests.** `TestOnlyServerBehindAQueueLearnsThatAndGetsNoRequests` and `TestOnlyServerBehindAQueueRedirectsJoinsAndDistantViewers`.
