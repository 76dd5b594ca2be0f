# Concurrent drains, an idle viewer, a duplicate id and an unpublished drain

**Found by** independent, model-run tests of the operator's tools and of the whole code.

| Symptom | Cause | Fix |
|---|---|---|
| Two drains of three servers were both accepted, and no broadcast could start. During an etcd outage all three were | The directory node counted servers in its roster, and the drained server published its state later | The server stores its draining state in a transaction that requires two other servers' registrations to be in service and unchanged |
| A viewer that asked every 9 s was never moved, so the drain never ended | A move starts only within 2.9 s of a request, and lapses after 8 s | A draining server starts moves for idle slots too |
| A second process with the id of a running server replaced it, and the one with the disk exited | The registered process was probed only while its lease existed | It is probed whenever the registration has another boot ID |
| An idle server exited before etcd had its draining state, so the next one waited for its return until `drain-timeout` | The state is published in the background | SIGTERM waits up to 5 s for it |

The directory node could have written the state itself. But if its call to the server then failed, the roster would show a drain that no process runs.

**Cost.** `bitlark drain` needs etcd. SIGTERM of an idle server takes 5 s without etcd. A replacement for a host that drops packets starts 1.5 s later.
A server of 074a7c2 is guarded only by the roster.

**Tests.** `test/e2e/drain_guard_test.go`, `internal/metadata/draining_test.go`, and `TestDrainMovesAViewerThatAsksRarely` in `internal/delivery`.

## A race in the first fix

`TestConcurrentDrainsLeaveTwoServersInService` accepted four of five drains once, on a busy machine. A registration that had loaded the node's state before the drain's
write could store it afterwards, and for a moment the server counted as in service. Both writers now take one semaphore.
`TestRegistrationThatBeganBeforeADrainDoesNotUndoIt` forces that order.

## The guard ignored hosts

An independent, model-run reading found it, and real processes showed it. Two hosts had two servers each, and one server was down. The drain of its neighbour was accepted, and a new broadcast then saved nothing in 15 s.
The guard counted two running servers, but a backup must be on another host while that host has a server that is not draining, even one that is down.

The transaction now requires servers on two hosts, unless all that remain share one. The same drain gets 409, and concurrent drains of both servers of a host are still accepted.
The operator must first start or remove the server that is down. SIGTERM cannot be refused, and has the effect of that host's loss. `TestDrainLeavesServersOnTwoHostsOrAllOnOne` shows it.
