// Package placement decides which servers host each stream and where each viewer goes. Its
// decisions are deterministic functions of state, time and a random source. It performs no I/O.
//
// # Model
//
// Each directory node has one Policy. The Policy knows its own region from the servers' reports, and the
// other regions from their summaries. All of that state is soft, and the nodes of a region do not
// communicate: where they must agree, each computes the same rendezvous hash.
//
// A lookup (RouteViewer) chooses a server and adds replicas. A planning round (PlanReplicas) sets each
// stream's replica target, drains surplus replicas, and divides the region's viewers among the regions
// that would take them after a failure (StandbyShares). Servers derive each viewer's standbys from those
// shares (StandbyAudience).
//
// # Invariants
//
//   - A decision is a hint. The server admits or redirects the viewer, so outdated state costs time and no promise.
//   - A lookup makes no network call, and takes a lock only to add a replica.
//   - A redirect from a directory node to another happens at most once for each viewer's attempt.
//   - The allowances of all nodes that spill to one region add up to about its forecast free capacity.
//   - A failure starts at most one replica for each standby group, besides that of the region's gateway.
//   - While most reports are late, silence is no evidence, and the planner changes no replica.
//
// Each rendition is placed as a stream of its own, except that a viewer's server always hosts the one to which it
// switches.
//
// # Inputs
//
//   - Each server of the region reports its load and the changes to its replicas, at 5 to 20 Hz. After 0.7 s without a
//     report it gets no viewers, and after 3 s or a closed connection its replicas are forgotten.
//   - Each of the 16 nearest regions sends a summary at 2 Hz, with the free capacity of up to 256 servers. It expires
//     after 1.5 s.
//   - An etcd watch gives the owner, the backup and the bitrate of each stream. They do not expire.
//
// A new node opens its port once it has these, or after 1 s; viewers of other regions wait 1.2 s more for summaries. A
// lookup of a live stream makes no network call. Any other name is checked in etcd, and gets 404, or 503 after 1.5 s.
//
// # Joins
//
// A join starts at a directory node, or at a server of the entry list (docs/reference/api.md). That has the healthy
// servers of the two nearest regions, full ones included, weighted by free capacity plus 1% of capacity. A region
// without reports stays in its own list while its servers have their leases. An entry server that has the stream and
// capacity serves the viewer. Otherwise it asks a directory node. The entry server hosts the stream in these cases:
//
//   - The stream is surging: within 2 s it grew by 5 viewers plus SurgeViewersPerServer for each server, beyond its
//     turnover. A local copy takes milliseconds, and a redirect 62 ms.
//   - The viewer resumes, so it has no time for another connection.
//   - The region has the stream, the viewer is no HLS player, and the server has move credits. The planner can move
//     the viewer later. The credits pay for MoveCopyShare more replicas. While the region has a tenth of its capacity
//     free, they also pay for all that keep it within SpareReplicasPerViewer.
//   - The stream is not known to be live, or no directory node knows the server's region. No other viewer should wait
//     for that answer.
//
// Any other viewer is redirected, and the target starts its replica meanwhile. The target is:
//
//   - No replica in the region: The owner or backup if it is there, or else a gateway of the nearer one.
//   - Too few replicas, or the drawn one has under a quarter of the mean free capacity: The next server in the
//     stream's rendezvous order.
//   - Enough replicas: One drawn by free capacity. A backlog of 15 ms of first segments halves a server's weight, and
//     a stale replica has a 64th.
//   - A viewer of another region: That region's directory node, once. A viewer that has entered at a server is not
//     sent back.
//   - A valid token: A replica by a hash of the viewer's ID, so a replayed token takes one slot. The token's own
//     server comes last, or first on half of the retries in a region with under 5% free.
//   - A new viewer, while displaced viewers wait: 503.
//   - No capacity anywhere: 503, with Retry-After from 1 to 4 s; 1 s with a token. The HLS entry waits up to 8 s
//     first.
//
// Each redirect counts by the share of recent ones that were followed. Lookups that nobody follows therefore stop
// counting within 0.4 s, and start at most MaxSpeculativeReplicas replicas, for 3 s.
//
// # Replica count
//
// A region's target is the larger of its viewers, extrapolated over ForecastHorizon and divided by ViewersPerReplica,
// and a node's redirects of the last 0.4 s divided by RedirectsPerReplica. Both divisors are lower on small servers.
// Lookups add the replicas.
//
// One node for each stream, chosen by rendezvous hash, is its planner. After ShrinkDelay with over 1.25 times the
// target and no growth, it drains the least watched leaves of the source tree, in rounds 3 s apart, while the others
// could take twice their viewers. A drain is canceled after 20 s. A replica without viewers or subscribers ends by
// itself.
//
// # Sources
//
// A region's first replica pulls from the nearer of the owner and the backup, unless that one is in the region and has
// stopped reporting. If it is not on a gateway of that origin, it pulls through one. The planner may then move it to a
// cheaper or less loaded link. Each later one gets a source and a fallback in the region: replicas within MaxFanOut
// and MaxDepth, by backlog in steps of 30 ms and then by depth, and never its own descendants. A replica that is still
// starting can be a source if it is the root or comes earlier in a hash order that all nodes share, so concurrent
// choices form no cycle. Replicas fail over by themselves; the planner then merges duplicate pulls from other regions
// and shortens long paths.
//
// # Spill
//
// A full region redirects a viewer straight to a server of the nearest region with capacity.
//
//   - A surging stream leaves SmallStreamReserve of each server, and another stream with several replicas half of
//     that. An entry server with under 2% free asks first. So the stream that fills a region spills first.
//   - A summary leaves out 1.5% of each server, so a spilled viewer is admitted although the summary is old.
//   - A node spends only its portion of a summary, less the decline that it expects before its viewers arrive. The
//     portion is its part in the recent decline. So regions that spill at once do not overfill a neighbor.
//   - A large stream's server is drawn in proportion to free capacity, so servers of any size fill at the same time.
//
// Before a refusal, a node ignores its portion and the reserve for small streams. A spilled or displaced viewer's
// server asks every 15 s to return it to a server of its region that keeps 10% free. Each second, viewers for 0.25% of
// a region's capacity may return from each other region.
//
// # Standbys
//
//   - The viewers of one replica form groups of about 64 at most, or fewer on a small server. A group shares its
//     standbys, so a failure starts one replica for each group.
//   - The first group of a region's first replica gets the surviving origin, or its gateways, which often have the
//     stream. Other groups get servers by a hash weighted by capacity.
//   - Directory nodes divide their region's viewers among the nearest regions. Each takes up to StandbyFreeShare of
//     its free capacity and StandbyCapacityShare of its capacity, or more in proportion if that is too little. Servers
//     get these shares in the heartbeat, and send their viewers new standbys after a change of 5%.
//   - A standby reserves nothing. It hosts the stream when a viewer arrives, and if it is full, it redirects the
//     viewer, but not to the failed region.
//
// # Failures
//
//   - A server is silent for 0.7 s, or 1.5 times its recent report interval: It gets no viewers. The planner starts a
//     replica for each of its streams that has no other with capacity.
//   - Most reports are over 0.5 s apart, or the node was paused: Silence is no evidence. The node routes by the last
//     reports, and sets no hold, evacuates nothing and changes no replica.
//   - A server hears no heartbeat for 1.2 s: It stops reporting.
//   - A server with viewers restarts: It gets only displaced viewers for 3 s.
//   - Over 75% of a server's replicas are stale: It comes last for new replicas, and leaves the entry list unless no
//     other server is left.
//   - Over 75% of a region's replicas are stale for 0.6 s, or for 10 s after a node's start: The region is degraded:
//     it offers no capacity and spills its viewers.
//   - A directory node hears no server: It sends no summary. If it hears no region either, it redirects to directory
//     nodes of the two nearest, as a full region without summaries does. If that node hears nothing either, or none
//     exists, a viewer returns to its token's server, unless that has no lease or the request has hops=3.
//   - A directory node is down or paused: Servers ask the next one after 60 ms.
//   - All of a region's directory nodes are down: Its servers ask the two nearest regions, and then etcd. They keep
//     their viewers, and serve those that enter at them.
//
// The servers of a region that is cut off from two or more others send their viewers to standbys (package delivery).
// Otherwise, a degraded region that hears no other for 1.5 s is isolated. Its servers give up each viewer at a proof
// age from 2.75 to 4.5 s. For 10 s, directory nodes divide them among the nearest regions with five times the servers,
// by the last summaries, and keep a small stream's viewers together. Later viewers go to directory nodes of the two
// nearest regions.
//
// # Slow servers
//
// Each report has the server's cluster.Slowness. While one of several, or at most a third, of the region's servers are slow,
// summaries and heartbeats name them, and these rules apply. Otherwise none does.
//
//   - A slow server leaves the entry list, and asks where to send each new viewer. It gets viewers and forwarded requests only
//     if no other server of its region has room, and then before any other region.
//   - It is no gateway or relay, a source only as an origin, and the last choice as a standby.
//   - While its slowness lasts, each node drains one of its replicas in each PlanInterval, the most watched first, if prompt
//     servers can take the viewers and keep 10% free.
//
// # Settings
//
// bitlark-lab overrides the fields of Settings, as in --policy-setting viewers_per_replica=200. The measurements are
// in journal/placement-policy.md, hosting-rule.md, spill-forecast.md and shared-standbys.md. The defaults are:
//
//   - ViewersPerReplica, ForecastHorizon, ShrinkDelay: 100, 2 s, 15 s.
//   - RedirectsPerReplica, MaxSpeculativeReplicas: 10, 48.
//   - SurgeViewersPerServer, MoveCopyShare, SpareReplicasPerViewer: 0.2, 0.05, 0.1.
//   - SmallStreamReserve, StandbyFreeShare, StandbyCapacityShare: 0.015, 0.5, 0.2.
//   - MaxFanOut, MaxDepth, RelayCostShare: 8, 4, 0.6.
//   - HostingRule, Prefetch, SlotCredits, NearbyReplicaRoundTrip: surge, on, off, off. The type's comments describe
//     the alternatives.
package placement
