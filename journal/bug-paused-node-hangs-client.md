# One paused node hung a client although others ran

**Found by** independent, model-run tests of the clients and of delivery.

| Set-up | Cause | Fix |
|---|---|---|
| `ReceiveSegment` with timeouts below 2.9 s | Each call started a new silence timeout | Silence adds up across canceled attempts. The next one sends `Prefer: wait=0`, so an idle server answers instead of looking silent |
| One host name for several nodes | `net.Dialer` starts at the first address, whose kernel accepts | The default transport rotates over the addresses, in the family of its first connection |
| One proxy URL | The only URL was hedged after 5 s, and the backlog overflowed | It has the ordinary hedge delay |
| All directory nodes silent | The lookup's fallback to etcd takes 1 s, a resume waits 0.6 s, and the replica was removed in between | A replica outlasts its lookup, and lingers after the answer |

Keeping the request open between two calls would also work, but needs a goroutine that outlives the call, and a rule for when it ends.

**Cost.** A publisher with one URL sends a slow upload twice, as one with several does. A server of 074a7c2 ignores `wait=0`, so a viewer with short calls
changes servers there while its broadcaster is silent.

**Tests.** `client/pause_test.go`, `TestLookupOutlastsTheViewerThatStartedIt`. `TestOnlyNodeGetsASecondConnection` now expects 1 s instead of 5 s.
In the reproductions, a viewer with calls of 2.5 s resumed after 2.9 s, and a resume without directory nodes took 1.6 s instead of 20 s.
