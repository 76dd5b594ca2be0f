# Quorums count failure domains

**Problem.** With three hosts of two servers, the four voters included both servers of the third host, and the pair needed three. During an etcd outage, that host's crash stopped
a stream whose holders both ran. Hosts were also told apart only by their addresses, so two containers on one machine could have both copies.

Let a jump need J of n voters, and the pair n − J + 1. The pair outlasts a domain if that has fewer than J voters. A jump outlasts both holders' domains if J voters are outside them.

| Option | Three hosts of two servers |
|---|---|
| One voter for each domain, and none in a holder's | One voter. The pair continues, but the crash of both holder processes needs an operator, although four servers run |
| Weighted votes of all servers | The same quorums as the next row, with a weight for each voter in the record |
| One voter for each domain, those of the holders last | Chosen. Three voters, and both quorums are two. The pair outlasts the third host, and a jump both holder processes |

A voter in a holder's domain costs the pair nothing, because that domain's loss ends the pair anyway. Such voters count against the same limit as those in the holders' regions,
so from four domains on a jump needs none of them. In a cluster of one domain each server counts, or `bitlark dev` would have no jump.

The setting `failure-domain` defaults to the host of `peer-address`. It applies to backups, voters, observers, copies after a restore and the drain's guard. It refuses capitals and spaces, because two spellings would silently be two domains.

**Not changed.** With three regions, half of the voters are in the third, so its loss during an etcd outage stops the pair. The alternative is no jump after the loss of the other two: each side sees the same in a partition.
An operator who prefers that sets `failure-domain` to the region.

**Cost.** Two domains give two voters however many servers they have, so a jump there needs both. About 70 more lines without tests.

**Tests.** `failuredomains_test.go` covers 1 to 9 domains of 1, 2 and 4 servers in 1 to 3 regions, in simulation.
`TestFailureDomainSeparatesTheHolders` covers the setting on real processes, and the reproduction with three hosts passes.
Two reproductions of drains failed in their set-up at 61c0118 too, and pass with the [adaptations listed earlier](bug-untraced-observations.md).
