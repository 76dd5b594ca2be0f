# Capacity of absent viewers, and deadlines beyond the bound

## A slot lasted 10 s, and its token 30 s

A viewer that could not reach a full server for 10 s lost its slot to a newcomer, and was then refused with a valid token.
After a restart the reserve ended after 6 s without a resume request, with the same result. Both took silence as proof of a departure.

| Option | Cost | Result |
|---|---|---|
| Slots of 30 s | Every departure of an HLS player holds capacity, a replica and a place in the viewer count for 20 s more | Rejected |
| Subtract each expired slot from the limits for new viewers | At a mean watch time of 600 s, 3.3% of a server's HLS capacity (calculated). That takes `overload` from 88% to the guard of 85% | Rejected |
| **Subtract them only above 4% of the link** | Nothing in ordinary churn. After a silent mass exit, that capacity returns after 30 s instead of 10 | Chosen |

New viewers and copies fill at most 93% and displaced viewers 97%, so absent viewers of up to 4% still fit when they return.
A `DELETE`, a new slot on any server, and the end of the broadcast before the slot expires free the capacity at once.

The restart reserve now always lasts 30 s. A crashed server whose viewers have all resumed elsewhere therefore admits fewer new viewers for 24 s more.
A drained server has no reserve. `TestRestartReserveExpires` lost its cases of the idle timeout, which no longer exists.

Open: a server with an empty disk does not know what it served. Refusing all new viewers for 30 s at every first start would close a new cluster,
and a server that is added for a raid.

## A busy server extended a deadline beyond 6 s

The extension exists because a reset for the server's own delay only adds a handshake. But a link that had just slowed from 1 s to 4 s
for a segment then completed it at 6.3 s.

A flat limit of 6 s would reset every body of a segment that is already old, as after a stall, and drop viewers on adequate links. So the limit applies
only while the body can be in time at its reserved rate: the deadline is then at most 5.6 s, or 0.4 s after the predicted last byte.
`TestBusyServerExtendsTheDeadlineOfAnOldNewestSegment` asserted at least 5.9 s, and now asserts 5.6. The schedules of shaped links pass unchanged.
