# A shortage of packets behind a deep queue

## Problem

A run with 1.5 million viewers at 75c9bdd fell to no deliveries, and stayed there. The hosts' tunnels queued packets for seconds instead of dropping them. One host with 10,000 viewers
opened 104,000 connections, retransmitted 344,000 SYNs and sent 256,000 resets.

`scripts/packet-shortage.sh` is the [earlier method](overload-recovery.md#reproducing-it-on-one-machine), with limits relative to the measured packet rate. `DEEP_QUEUE=1` moves the
queue to an ingress device, because TCP does not retransmit a packet that is still in its own device's queue.

## Options

Measured at scale 0.002, with 60% of the normal packet rate for 6 s and 110% afterwards. Each row adds to those above, and is one run unless stated. Times are from the end of the 6 s, and the run ends after 64 s.

| Version | Half of the deliveries return after | Connections of 5,200 viewers |
|---|---|---|
| 7d0e157, three runs | Never | 116,000 |
| [Longer waits in queues](mass-resume.md) (0c296fa) | Never; about 58 s with 130% | 42,000 |
| Timeouts double after repeated late responses, and lasting refusals slow the viewer (cd82c4c), three runs | About 60 s; 46 s with 130% | 35,000 |
| A dial without a SYN-ACK ends after 1.45 s while the poll is open (d0b382d) | About 25 s | 29,000 |
| A late refusal ends the backoff (8b2b7a2, which a CPU shortage needs) | About 50 s | 37,000 |
| **Such a dial ends beside any open request** (77a2fb4), five runs | About 31 s | 33,000 |

**Wrong guess:** that the number of connections mattered. Going from 116,000 to 35,000 gained little. An open dial retransmits every packet of both handshakes several times, and each copy
is answered. The request on the old connection shows just as well when the path has recovered.

## Open

- Deliveries are zero meanwhile, because proofs wait in the same queue and expire.
- Each viewer's first three dials come within 0.4 s, before it has any sign of congestion. The 4 s bound for a resume after the failure of two regions needs them.
- With a short queue, the backlog of uploads raises the deliveries to the limit again, and viewers that went to other regions are moved back.
  Deliveries recovered in 7 s at 0c296fa, in 29 s at cd82c4c on a host that withheld CPU time, and not at all at 7d0e157 beside it: one run each. They now take 2 s.
