# How nodes use etcd

## Problem

A takeover needs one etcd write, and has about 2 s for it after detection. It is most needed when
a region is cut off, which also cuts off the etcd member in that region. Separately, 1,200 servers
and 60,000 streams make any "everyone watches everything" design quadratic. The choices below come
from etcd's client behavior and from arithmetic; only the failover is tested directly.

## Member selection

etcd's client spreads requests round-robin over all endpoints and notices a silent member only by
gRPC keepalive, at 10 s or more. With one of five members cut off, a fifth of all takeovers would
hang for that long.

Chosen: one client for each member, nearest first. A request goes to the member that last answered,
and to one more after each 600 ms. A rate limit on these extra requests keeps a slow etcd from
receiving five times its load. Watches follow the same preference and resume from their revision.

A repeated compare-and-swap can conflict with its own first attempt. It reports success if the
stored bytes are its own, and otherwise an unknown outcome, never a definite failure. Key rotation
compares revisions for the same reason: a delayed duplicate of an unconditional put could restore
a revoked key.

## Who watches what

| Data | Option | Events at full-scale start | Result |
|---|---|---|---|
| Stream records | Every server watches | 1,200 x 60,000 = 72 million | Rejected |
| | Directory nodes watch; servers ask them | 42 x 60,000 = 2.5 million | Chosen |
| Stream keys | Every server watches all keys | 72 million | Rejected |
| | One watch for each owned stream | 120,000 watches | Rejected: state in etcd grows with streams |
| | Read on first use, and watch one key that only replacements write | 0 | Chosen |
| Members | Every node watches | 1,242 x 2,484 = 3 million, batched | Chosen; the roster is rebuilt at most every 0.6 s at that size |

A member's address is kept without a lease, beside a leased liveness key. If the address vanished
with the lease, nodes could not reconnect to a server after a partition until it had re-registered.

## Retired records

A record outlives its window, because it holds the number ceiling. It moves to another prefix so
that directory nodes list only live and in-window streams. One nested transaction compares both
keys, so a stream cannot be created afresh while its retired record exists.

## When the leader is cut off

Ingest's takeovers wait for etcd, and a freshness proof lasts 4.5 s. In the lab (scale 0.005, three regions with one member each,
every region in turn deaf for 14 s, on a machine at a load of about 100), a cut of a follower's region let takeovers finish in 1 to
2 s. A cut of the leader's region took far longer. These are single runs:

| Build | First and last takeover after the cut |
|---|---|
| Election timeout 2,500 ms | 7 to 9 s |
| 1,000 ms | 6 to 10 s |
| 1,000 ms, and waiting requests try failed members again and follow the newly preferred one | 3 to 4 s, and 5 to 8 s in a second cut |

The shorter timeout gained nothing by itself. Requests had tried every member once, got "no leader" from two, and then waited for
the deaf one until their 3 s timeout. A leader that sends but cannot hear costs two timeouts, one to step down and one for the
election, so viewers in other regions can still be refused as stale for a few seconds.
