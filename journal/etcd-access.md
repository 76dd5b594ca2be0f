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
