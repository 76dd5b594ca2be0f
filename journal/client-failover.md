# Failover in the Go client

The viewer rules of this entry were replaced: see [viewer-retry-policy.md](viewer-retry-policy.md).

## Problem

A paused server closes no connection, so only a timeout can reveal it. A viewer must be served again
within 4 s, and an upload acknowledged within 3 s of its start. The load generator runs this code
millions of times, so a viewer cannot have a goroutine of its own.

## Viewer

Servers send headers within 2.5 s, so 2.9 s of silence means failure. That leaves 1.1 s for a lookup
and a first segment. One `ReceiveSegment` costs 11 allocations and 2.8 µs with a transport that does nothing
(`BenchmarkViewerNext`, one run on a shared machine). Letting the transport enforce the timeout through
socket deadlines would save only a part of that, and was not built.

**Leaving a failed region.** Trying three paused directory nodes in order costs 2.9 + 3 × 0.7 = 5.0 s
before the join starts. The client does not know which URLs share a region, so after a failure that
cost time it advances by 1, 2, 4 and so on: 2.9 + 2 × 0.7 = 4.3 s (virtual time,
`TestViewerResumesAfterFault`). Lookups have since been hedged ([viewer-deadlines.md](viewer-deadlines.md)).

**Wrong guess: one short lookup timeout for everybody.** The first version used 700 ms, plus 150 ms for
each expiry. On a machine without spare CPU (`raid`, scale 0.02), lookups took longer than that. Joiners
abandoned them and retried on cold connections: 247,869 timeouts in 30 s for 10,000 joiners, half the
goodput, and no recovery. Now a new viewer starts at 2 s and doubles its timeouts and backoff. Only a
resume's first two lookups keep 700 ms. `TestViewerJoinsOverloadedCluster` has the case in virtual time.

**Channel switch.** HTTP/1.1 cannot cancel a held request and keep the connection. `SwitchStream` reconnects to
the same server: join p99 is 232 ms on `raid-from` (measured once, scale 0.005), against a target of
250 ms and 270 ms for an ordinary join. A second request that wakes the held one would keep the
congestion window, for an estimated 180 ms. It needs the server's cooperation, and was not built.

## Publisher

A plain timeout must be long enough for a slow uplink, and then misses the 3 s. So after 1 s in which
the transport has taken no byte of the body, the same request also goes to the next node, and the first
attempt continues. Uploads are idempotent, so both may succeed. `Retry-After` on a 503 applies only to
the node that sent it; waiting it out everywhere would spend a third of the 3 s.

The backlog is bounded by age rather than by a queue in the client. `PublishSegment` stays synchronous, and an
expired segment uses up its index, which the cluster reports to viewers as a discontinuity.
