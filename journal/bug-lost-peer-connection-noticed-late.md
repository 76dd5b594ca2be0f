# The loss of one connection with a peer was noticed late or never

**Found by** an independent, model-run test of the peer transport, which dropped the packets of single connections. Both bugs came from [saving heartbeats](cost-of-the-fleet.md), and neither was released.

**Causes.**

1. After simultaneous dials each direction has its own connection. An answer could travel on another session (4abfdc3f), so neither end saw silence when one direction was lost. 3078f0df has undone that.
2. An idle session sent a probe only once a minute while its peer was heard on another session (1945d005). The next broadcast then found a dead save connection. The end that only reads a lost direction had the same delay.

**Fix.** A session that has read nothing for 6 s sends a probe, and ends at the sixth check after it. So each end decides by its own reads, 18 to 20 s after the last one.

| Measured with three servers | With 4abfdc3f | Without it | With the fix |
|---|---|---|---|
| A lost direction that carries proofs is closed after | 17 to 60 s; 5 of 11 not in 75 s | 17 to 25 s, 9 of 9 | 17 to 19 s, 9 of 9 |
| The same for ingest control, with a crash of the third server 21 s later | 23 to 41 s | 16, 17 s | 18, 18 s |
| Failed uploads in those runs | 42, 1, 49, 21, 10 | 0, 0 | 1, 0 |
| Slowest first upload 22 s after the loss of idle save connections | 2.7, 3.0 s | 2.7 s | 0.1, 0.1 s |

| Option | Result |
|---|---|
| Heartbeats from both ends every 4 s, as before | 15 to 19 s, for 0.5 writes a second on each idle session |
| **A probe after 6 s** | Chosen: 18 to 20 s, for 0.29 writes a second |
| A probe after 7 s or more | Not built. A session must outlast a pause of 10 s that begins with its probe, so it would end after up to 21 s or more |
| Probes only for some protocols | Not built. Saves, failovers and subscriptions use nearly all of them, and surplus sessions end anyway |

**Cost.** Idle sessions have about four sevenths of their former heartbeats again.

**Tests.** `TestLostDirectionAfterSimultaneousDialsEndsItsSession` fails with either cause, and `TestLostIdleConnectionEndsItsSessionAtBothNodes` with the second.
`TestOnlyIdleSessionsSendHeartbeats` replaces a test that allowed idle sessions no heartbeat beside a busy one, which required the second cause.
