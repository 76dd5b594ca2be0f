# Copies beyond a source's capacity, and joins without directory nodes

**Found by** reading the code, and by one earlier run. Each was then tried once on real processes.

| Lead | Run | Result |
|---|---|---|
| Copies are never refused for capacity | Two holders of 30 Mbit/s, and one viewer of a 6 Mbit/s stream in each of 12 other regions | One holder sent 72 Mbit/s of copies. The link was not shaped, so no viewer was late; on a real one every copy and save would be |
| Joins got `stale-replica` while all directory nodes were paused | Six joins at a server without replicas, on loopback | Each took 1.41 s of the 1.5 s that a join waits, so 90 ms of round trips would refuse it. The kernel had no `netem` to add them |
| A full peer queue ends all subscriptions of that peer | 36 streams of 6 Mbit/s to a subscriber that is paused for 14.5 s | One overflow. Four viewers of the source had no violation, and all 36 streams could be joined at the subscriber 3 s after the pause. No bug: the 256 MB were too old to deliver |

**Copies.** A source now rejects a subscription that would take its copies above its capacity, unless it is the stream's first. The subscriber tries its other candidates.
The cost: if both holders are full, a further region gets `stale-replica` for that stream. The same run now peaks at 30 Mbit/s, and admits 13 of its 14 viewers.

**Joins.** The server waited 0.4 s for a lookup and 1 s for the stream's location before it read etcd. Without a heartbeat of any directory node for 1.2 s, the second wait is now 0.4 s. The joins take 0.81 s.
A later model-run test, with a round trip of 40 ms, still got refusals in the first 0.5 s of the pause: the heartbeats were judged only at the start of the wait. It now ends as soon as they are 1.2 s old, and those joins take up to 1.38 s.
A read of etcd after 0.4 s in any case would be faster, but each slow directory node would then add load to etcd, and send replicas to the holders.

**Tests.** `TestCopiesStayWithinTheCapacityOfTheirSource`, `TestServerThatHearsNoDirectoryNodeLocatesAStreamInTimeForAJoin`, `TestServerLocatesAStreamInEtcdOnceTheHeartbeatsStopDuringItsCall`.
