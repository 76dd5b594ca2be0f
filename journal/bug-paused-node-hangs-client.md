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

## The other callers

A later independent, model-run test of clients and connectors found the same mistake three more times. A review of the package's other calls found two.

| Set-up | Cause | Fix |
|---|---|---|
| An ingress with one name for three directory nodes failed 20 of 20 health checks | Its probe used `http.DefaultTransport`, which dials the first address | It probes each address until one is healthy |
| `Window` with timeouts of 5 s failed 5 of 5 calls | It preferred the node at which the context had ended | A call that ends at its first node moves the preference to the next |
| `Admin` with timeouts below 10 s (review) | A fixed order | It shares the `nodeList` of `Window`. `FollowEvents` has lost its own rotation |
| `FollowEvents(CursorLatest)` omitted the events of 10 s | The second node resolved the cursor after the first one's timeout | One more node is asked every 20 ms |
| `FetchEntryList` with a short timeout (review) | A fixed order, and no state between calls | The same, every 500 ms |

Moving on after every ended call would be wrong twice. With two nodes and a timeout just above that of one request, the healthy node gets only the remainder,
and the preference would return to the paused one. And an early cancellation says nothing about a node, so it counts only after 1 s.
The first version of the race asked each node once. A node that fails at once, as it can in an election, then left only the silent one, so the race now repeats requests.

**Cost.** The first call with a short timeout still fails. `Admin` does not return to its first URL until the others fail. A `latest` that takes over 20 ms is requested
from several nodes. Events before the first answer of any node are still omitted: without a common clock, nothing identifies the moment of the call.

**Tests.** `client/failover_test.go`, `TestProbeTriesEachAddressOfAName`. In the reproductions 0 of 20 health checks and 1 of 51 listings failed, and 7 of 7 events were printed.
