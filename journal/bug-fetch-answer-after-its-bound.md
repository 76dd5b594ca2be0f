# A fetch's 503 came just after the documented 2.5 s

**Found by** an independent, model-run test, in which a fetch of an unknown stream without etcd took 2.52 s.

**How it showed.** On separate processes without etcd's majority, eight of eight such fetches took 2.502 to 2.506 s.

**Cause.** The search's timeout was the documented bound itself, so every answer that it ended was late.

**Fix.** The search has 2.4 s (`TestUncertainFetchLeavesTimeToSendItsAnswer`).

**Cost.** A read that needs 2.4 to 2.5 s now gets a redirect or 503.

**Limit.** By the code, a server that has just resumed from a pause or a partition can first wait up to 0.9 s each for its private streams and its takedowns. That time is not counted.
