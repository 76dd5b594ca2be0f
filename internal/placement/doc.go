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
package placement
