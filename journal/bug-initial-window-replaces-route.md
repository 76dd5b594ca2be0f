# The script for the initial window deleted a default route

**Found by** an independent, model-run test of the operator's tools. With two default routes of one metric, the first was gone after each start of a server, and the second existed twice.

**Cause.** `ip route change` replaces the first route with a destination, a type of service and a metric, whatever its gateway is.

**Fix.** The script changes only the first route of each such key, and names the others on standard error. Appending a copy of a later route and deleting the original would also set its window,
but reorders the routes if one of them needs no change.
It also leaves IPv6 routes of router advertisements alone. A replaced route lacks the flags by which the kernel finds it at the next advertisement. That case is a precaution, and was not reproduced.

The rest of `deploy/` changes the host only through `90-bitlark.conf` and the loading of `tcp_bbr`, which are their purpose.

**Cost.** The routes that the script skips keep a window of 10 until the network's configuration sets one. The status warns of them.

**Test.** `test/deployment/initial-window.sh`.
