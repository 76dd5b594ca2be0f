# Drains, duplicate IDs and the dashboard's data

## What a drain ends in

SIGTERM first drained without a timeout and then exited. It could wait forever: with two servers, or
when a whole cluster is stopped at once, nobody can take the window.

| Request | Behavior | Reason |
|---|---|---|
| `bitlark drain` | The server stays up, with no timeout | Under `Restart=always` an exit would undo the drain. ffmpeg and VLC keep asking their first server, and play only while it forwards them |
| `bitlark drain` that would leave one server | Refused | Only a restart undoes a drain, and new broadcasts would stop until then |
| SIGTERM | Exits after the drain or `drain-timeout` | Exiting early is a crash, which the cluster survives; the disk is left as it is |
| SIGTERM with too few servers left | Does not wait | Stopping three hosts in turn took 1 to 2 s each instead of the timeout |

The public listener now closes before the services stop, so a forwarded upload that is in flight
finishes. The node then revokes its lease, so it can be removed at once.

Measured on a shared 12-core machine, one run: `TestRollingRestartOfEveryNode -rolling-viewers 1000
-rolling-rounds 5` restarted each of 9 nodes five times, and wiped each server's disk. It had 108,000
deliveries of 20 kB, no violation, no skip and no client retry. The longest upload took 62 ms. A
drain took 0.5 to 1.6 s; the windows were under a minute of small segments, so that says nothing
about a full one.

## Two processes with one ID

Both used to register, and peers used whichever address was written last.

| Option | Result |
|---|---|
| Refuse while the ID has a lease | Every restart after a crash waits up to 10 s |
| Watch whether the old lease is renewed | Every such restart waits up to 3 s |
| Refuse only if the address differs | Misses the usual mistake, a copied file with the same `peer-address`, and blocks a move to a new host |
| **Ask the registered address for its boot ID** | Chosen. A restarted node reaches itself and continues at once |

A paused process does not answer, so it loses the ID after 1.5 s. When it resumes it sees its
successor in etcd and exits. Registration is a compare-and-swap, so of two simultaneous starts one exits.

## The dashboard polls on demand

Adding lag and failovers to the 5 Hz reports, and top streams to the region summaries, would cost
control traffic at all times. Instead a status request fans out: one directory node in each region
polls its members, and results are cached for 0.5 s. The browser keeps the history, so a dashboard
that is opened after a raid does not show it. Servers answer from their Prometheus registry.

Measured with 60 servers in 2 regions, three alternating 8 s periods each, on a loaded machine:

| CPU in ms/s | Without polling | One request a second |
|---|---|---|
| Each server | 20.0, 18.9, 16.9 | 20.7, 20.0, 19.2 |
| Each directory node | 112, 106, 103 | 113, 109, 106 |

A response had 16 kB and took 55 to 91 ms. It has not been measured with 1,200 servers.

## Following the deployment guide

The shell blocks of `docs/deployment.md` and `docs/operations.md` were extracted and run in three
network and mount namespaces, from a release archive: installation, a rolling restart under a
broadcast, replacing an etcd member, backup and restore. A script that runs each unit's `ExecStart`
as its `User` stood in for `systemctl`, so the units' sandbox settings have only passed
`systemd-analyze verify`. A namespace cannot set `net.core.rmem_max` and `wmem_max`; the guide now says so.

## Nodes that never listened again

In 7 of 12 independent runs on virtual machines, a killed node did not come back. `bitlark dev` took its ports from 16,384 to 32,767,
below Linux's default ephemeral range, but those machines probably had another range.

A network namespace with `ip_local_port_range` set to 16,384 to 32,767 did not show it in 24 faults of the usual scenarios. A loop
that killed 1 to 16 nodes at a time for 0.2 to 5 s, under the same load, did: after 61 restarts, etcd exited with `bind: address already in use`,
and every other node then waited for it. An outgoing connection had taken the port. The allocator now reads the range and stays outside it.
The same loop then completed 260 restarts in 240 s, the slowest in 2.7 s, so no lock, lease or boot ID held a node up. If the range covers
nearly all ports, the allocator has to use it, and the fault can recur.
