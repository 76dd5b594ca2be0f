// Package baseline has our implementations of the routing algorithms of five kinds of existing systems, for
// comparison in the lab, and the registry that selects a policy by name. In each a replica
// appears because a viewer reached a server that lacked it; none plans replica counts.
//
// # Policies
//
// Each runs on Bitlark's servers with the egress scheduler off. The names are the values of --policy:
//
//   - score. Algorithm: MistServer's balancer with Catalyst's preference for the local region: the highest score of
//     free bandwidth (up to 1000) plus a bonus for a replica. Each router adds its own redirects to the polled load.
//     Settings: holder_bonus, poll_interval, max_load.
//   - bounded-load. Algorithm: HAProxy's consistent hashing with bounded loads, adapted to one ring per region and one
//     viewer per slot. Load is the 5 Hz report plus an estimate of all routers' redirects since. Settings:
//     balance_factor.
//   - dispersion. Algorithm: Apache Traffic Control's Traffic Router: a uniform choice among the stream's nearest
//     available caches on a hash ring. 0 means all of them. Settings: dispersion, poll_interval, max_load.
//   - holder-first. Algorithm: Catalyst's catabalancer, with its bandwidth unit corrected: lightly loaded replicas,
//     then any lightly loaded server, then the three best ranked. Settings: low_load, high_load, poll_interval.
//   - pull-through. Algorithm: A CDN: the entry server always serves, and fetches on a miss.
//
// # Settings of every baseline
//
//   - sources: origin copies from the owner or the backup, and regional from a replica in the region, like a mid-tier
//     cache.
//   - delivery_delay: Each continuing delivery waits a random time up to this, which spreads a stream's burst as
//     polling out of step does.
//   - entry_list: Whether --entry servers applies. It is true only for pull-through: the other systems route every
//     join, so their reports say directories.
//
// The defaults are the best settings of a sweep (journal/figures-without-tls.md), not the originals' defaults.
//
// # Differences from the originals
//
//   - A full server redirects the viewer through the policy again, for up to three hops, and a refusal has a retry
//     hint.
//   - A router knows the replicas of its own region only. When that is full, it picks a random available server of the
//     nearest region that has one.
//   - CPU and memory terms are left out, and every ring uses xxh3.
//   - Full Bitlark servers refuse viewers at 88% of the link, or at 93% with copies.
package baseline
