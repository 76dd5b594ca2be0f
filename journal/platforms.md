# What other platforms do, and what Bitlark takes from them

## Problem

Before any code existed we had to choose how streams are placed, how viewers are steered and how
a stream changes owner. Each has public precedents. This entry rests on a survey of public papers,
documentation and blog posts, several read only as abstracts or summaries. None of these systems
was run for it.

## Taken and left

| Platform | What it does | Taken | Left, and why |
|---|---|---|---|
| Justin.tv's Usher | A directory picks a server by load, location and who holds the stream; arrival rate triggers copies, which feed further copies | The overall shape: any server holds any stream, growth follows arrivals, admission is hard | Overflow to a third-party CDN; we spill to our own regions |
| Twitch raids | The audience moves within a few seconds of a countdown | Raiders already hold slots, so a channel switch reuses the slot and the connection | A pre-warm hint; an unannounced raid has to work anyway |
| Amazon IVS | A reconnecting broadcaster replaces the old session at once | Takeover on reconnect, without waiting for a lease | Priorities chosen by the broadcaster; epochs are the cluster's |
| Facebook Live | Concurrent misses share one fetch, yet the one cache that owned a hot segment overloaded; 3 s load data was still too old | Every directory node answers every stream from memory, and counts its own redirects | One owner for a hot key |
| LiveNet, VDN | Central path planning, with fast local agents that survive partitions | Regional directories decide alone; replicas change source by themselves | A global optimizer, which would be a global master |
| Akamai | Two-level mapping, refreshed about once a minute | Regional autonomy; an immediate first segment | Steering at that period; a raid is over in 5 to 60 s |
| Netflix Live | Requests for the next segment are held open; live traffic outranks rewind; servers dictate backoff | Long polls, egress priorities, a retry hint on every refusal | Two interchangeable pipelines, which give one number two contents |
| Hotstar | Scaling took about 90 s, so capacity was provisioned ahead | Standing headroom; the collapse of an audience is tested too | Autoscaling as the response to a raid |
| Meta's Owl | A tracker picks each node's source, forming temporary trees | Directory-chosen sources between servers | A central tracker on the failure path |
| Google's Slicer | Assignments are computed off the request path, and stay in use during outages | Planning apart from routing; soft state | Key-range sharding of lookups |
| Stale-load results (Mitzenmacher, Dahlin) | Picking the least loaded from old data causes herds | Random choice weighted by free capacity | Least-loaded routing |
| BookKeeper, Vertical Paxos, Kafka KIP-101 | A successor fences storage, copies the tail and opens a new epoch; a configuration master lets f+1 copies suffice | Two-of-two writes, a seal on either copy, epochs on entries | Three data copies, at 50% more disk and traffic |
| etcd | About 14,000 compare-and-swaps/s on three small members; leases do not exclude | Membership, epochs and number reservations | Per-segment commits (30,000/s at full scale), and leases as fences |

None of the surveyed systems that we could read promises two-server saves, one content per number
across failover, or a bound on viewer lag. Those parts have no precedent to copy, so they have
their own models and fault tests.
