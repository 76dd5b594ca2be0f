# One address took all connections of a node, or all forwarding slots

**Found by** an independent, model-run test of the site's API. With a limit of 1,024 open files, one address kept all 896 connections with
one request for `/healthz` on each. Nine of nine requests from another address were closed without a status. The server also reported itself as full.
With 5,000 unread fetches, one address also kept the 4,096 playback requests that a directory node forwards, and 30 of 30 fetches of another got 503.

**Cause.** Both were first come, first served, and the manual left the connections to a firewall.

**Fix.** Package `fairshare` names the client that exceeds a small allowance by most. Only an exhausted resource asks it.

| Holder | Counts against | Reason |
|---|---|---|
| The latest four connections of a viewer's slot | Nobody | A newcomer must not close an admitted viewer. The slot holds the pins, so one token cannot protect 900 connections, and a leave ends them |
| A connection with a verified upload | Its stream, above 64 | One ingress publishes hundreds of streams |
| A trusted proxy, or loopback | Nobody | It stands for many clients. A forwarding slot counts against the forwarded address |
| Any other | Its address, above 8 | IPv6 is compared by /48, and then by /64, because one subscriber can have 65,536 of those |

A client loses its idle connections first, and then the oldest request. The connections above the allowances count as free
when a server decides whether it is full.

**Rejected, without measurements.** A fixed cap shuts out a carrier's NAT on an idle server. A share without an allowance would close the second
connection of a browser for any newcomer. A flag on each connection that has served a viewer lets one slot protect all of them.

**Result, one run each.** The nine requests get 200. With 200 viewers at the flooding address and 200 newcomers at another, all newcomers failed before.
Now none fails, and no viewer loses its connection. The 30 fetches get 200.

**The first fix was incomplete.** A server shares its memory for window fetches by address, but saw all clients of a directory node as one. With unread fetches of
200 segments, 62 of 74 fetches of another address still got 503. The directory node now passes the client's address on its peer connection, and 73 of 73 get 200.

**It also made a regression,** which another independent, model-run test found. 600 addresses filled the table with two connections each that had sent no request.
One address with ten keep-alive clients was then the largest client, and lost its connections without a request first: each one that had just been accepted.
Its ffmpeg lost 8 of 14 files, and 17 requests of an admitted viewer were closed. There are two more rules now:

- The connections without a request have their own allowance for each address. Those in use therefore never make a new one the victim.
- If there are over twice as many connections without a request as there are above allowances, the oldest of them is replaced, and the largest client loses nothing.

Always replacing the oldest without a request was rejected without a measurement: an address that fills the table with requests would close each handshake of the others.
In one run, ffmpeg now saves 14 of 14 files, and no request fails. The first request of a connection moves it to another heap, whose cost was not measured.

**Cost.** A live request locks its slot once more, and a connection that is not pinned updates a heap at each change of state. Among 20,000 addresses,
the life of a connection with one request costs the table 1.6 to 2.0 µs instead of 0.8, and 232 bytes more.

**Limits.** A newcomer at the flooding address competes with a flood of connections without a request. A client with more than a sixteenth as many addresses as the node has connections is not told from
a crowd. One address can still pin four connections for each of its `max-slots-per-address`.

**Tests.** `TestOneAddressKeepsOnlyTheConnectionsThatOthersDoNotNeed`, `TestNewcomerReplacesNoViewerUploadOrProxy`, `TestViewerPinsOnlyItsLatestConnections`,
`TestSlowFetchesOfOneAddressDoNotBlockAnother`, `TestServerSeesTheClientAddressOfAForwardedFetch`, `TestSlotPinsItsConnectionUntilItsRemoval`, `TestFullPoolIsSharedEqually`,
`TestConnectionsWithoutRequestDoNotBlockBusyAddress`, `TestLargestClientLosesIdleConnectionBeforeNewOne`.
