# An etcd member stayed out of the quorum long after its partition had healed

**Found by** an independent, model-run test with random partitions. It also shows at 074a7c2.

**How it showed.** A follower was cut off for 27 s, and the other one was killed 4 s after the heal. The first write succeeded 23 s later, and 50 s later after a partition of 55 s.

**Cause.** The leader's raft stream stayed open and waited for TCP's backoff. etcd means to close a silent stream after 5 s, but in 3.7.4 its transport sets that timeout in `Dial`,
which `net/http` ignores beside `DialContext`.

**Fix.** The sockets of the peer listener get a `TCP_USER_TIMEOUT` of 5 s on Linux. etcd exposes neither the socket nor a dialer, so the member finds them by their port among its descriptors.
After partitions of 14, 27, 27 and 55 s, the first write took 0.0 s. It cost nothing.

**Test.** `TestConnectionsOfEtcdPeersHaveATimeout` checks the option. The partition itself needs packet filters, so only the reproduction shows it.

## The option was not set on a kernel with MPTCP

**Found by** that test, which failed in four of four runs on a machine with `net.mptcp.enabled=1`.

**Cause.** Go listens with MPTCP by default, and such a socket rejects the option. The member ignores that error, because a descriptor may just have closed.

**Fix.** `go.mod` sets `godebug multipathtcp=0`, as etcd offers no way to configure its listener. The cost is that no listener accepts multipath connections; the public ones never did.
