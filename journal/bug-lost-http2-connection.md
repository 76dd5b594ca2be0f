# Retries kept using a lost HTTP/2 connection

**Found by** an independent, model-run test of the clients and connectors. Established connections to an HTTP/2 peer were dropped without a reset, while new ones worked. A webhook's receiver got nothing for 150 s.
Behind such a proxy, `bitlark publish`, `record` and `events` had not recovered after 60 s, and the ingress was unhealthy. With HTTP/1.1 all recovered within 16 s.

**Cause.** Every timeout and hedge assumes that a canceled request closes its connection. In HTTP/2 it resets only a stream.

**Fix.** The client's default transport and the webhooks' offer only HTTP/1.1. The probes of and by an ingress use a new connection each. Pings would also find the loss, but a hedge would still share the connection that it is meant to avoid.

**Cost.** A proxy or receiver needs a connection for each concurrent request, and must accept HTTP/1.1. A caller's own `Transport` is unchanged.

**Test.** `TestRetryLeavesTheConnectionOfACanceledRequestToAnHTTP2Proxy`.
