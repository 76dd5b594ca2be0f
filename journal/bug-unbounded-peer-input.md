# Peers could take unbounded memory, dials and retries

**Found by** an independent, model-run review of the design at 03ac1ae5, by reading. None was seen on real processes.

| Bug | Fix | Test |
|---|---|---|
| Each send queue could hold 512 MiB, with no limit for the process | The limit of 256 MiB includes the writer's batch. Above 1 GiB in all, each session keeps 8 MiB and one message | `TestQueuesOfStalledPeersShareALimit` |
| Inbound handshakes had no limit | Each is aborted after 4,096 later connections. A semaphore would let stalled handshakes block the port | `TestStalledHandshakesAreBounded` |
| A declared length allocated up to 256 MiB | 4 MiB, and then four times what has arrived | `FuzzReadFrame` |
| A refusing peer was dialed ten times a second for each protocol | The interval is an eighth of the failure's duration, up to 1 s, with jitter. A connection from the peer or its new boot ID ends it | `TestRedialsBackOffUntilThePeerConnects` |
| A slow directory made each lookup ask five nodes, and then etcd | Two nodes after 100 useless hedges, which refill at 20 a second; 100 reads a second after 500 | `directory/agent` |
| An invalid hash state in a message made the next owner panic | The message is rejected | `TestMessageWithAnInvalidHashStateIsRejected` |
| An upload reloaded an outdated key without a pause | Three loads for a call | `TestKeyThatStaysOutdatedIsLoadedAtABoundedRate` |

**Cost.** By reading: a peer that returns after 8 s or more, and neither dials nor registers in etcd, is noticed up to 1 s later. A message above 4 MiB is copied up to three times.

**Not changed.** Ballots of forced failovers and takedowns are still never deleted. A voter cannot tell that a stream is retired, and forgetting a closed epoch would let it vote for that pair. The Go viewer still allocates a declared length of up to 256 MiB at once, because its resume keeps a part of that buffer.

Both were reviewed again, and stay. A partitioned pair can ask for its votes after any time, also once its stream has retired, so only the end of its processes would free a ballot.
Each is one small entry for a stream name, however often that stream fails over or is taken down, and etcd keeps a record for each such name too.
