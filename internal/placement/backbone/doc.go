// Package backbone chooses which link between regions carries each copy and each save. It performs no I/O.
//
// # Model
//
// A region receives each stream once, from an origin or from a relay: a region that receives it from an origin
// and has viewers of it. The receiving region decides. Its directory nodes know every copy that it receives from
// their servers' reports, and every save from the stream records, so they know the load of each inbound link
// without a message. Relays publish their streams in their summaries, one OfferPage at a time.
//
// Saves cannot move quickly, so they come first. An owner keeps its saves within half of its share of each link
// (SortBackups), and copies divide what the saves leave (Planner.ChooseSources).
//
// # Invariants
//
//   - A relay is strictly nearer to the stream's origins than the region that pulls from it. All regions derive
//     that order from the roster, so sources form no cycle, whatever offers are outdated.
//   - A region that pulls from a relay offers nothing, so a path has one relay once the offers have spread.
//   - Both origins follow a relay in each list of sources, so its failure needs no directory node.
//   - A copy enters a link up to entryUtilization, and leaves it above exitUtilization, so it does not oscillate.
//
// # Copies
//
// A region's first replica starts from the nearer origin, on a warm connection. Every 3.2 s the stream's planner then
// compares these sources:
//
//   - The owner; the backup. Condition: It has a lease. Cost: That of its link.
//   - A relay: another region's replica. Condition: It pulls from an origin, is current, and its region has viewers.
//     That region is nearer to the origins than this one, and the path's round trip is at most 400 ms. Cost: That of
//     its link, divided by RelayCostShare.
//
// It takes the cheapest whose link has room, or else the least loaded link. A copy enters a link up to 80% of its
// capacity, and leaves it above 90%. An audience above ViewersPerReplica uses a relay only for lack of room.
//
//   - No cycle. All regions derive the order by distance from the roster, so outdated offers cannot form one.
//   - Offers. Each region summary carries a sixteenth of the region's offers, as hashes. All are renewed in 8 s.
//   - A move starts with a probe. The replica keeps its source until the new one answers with a fresh proof, and skips
//     no segment.
//   - A failed relay is an ordinary source change. The replica is its origin's gateway, so it falls back to an open
//     connection. It then stays there for a minute.
//
// # Congestion
//
// A copy is late if a segment arrives more than 250 ms plus two round trips after its save, while neither end lacks
// CPU time. If over a quarter of a link's copies are, its capacity counts as 60% of its load, at most once in 3 s, and
// the planner examines all copies in 0.8 s. The estimate regains that load in 160 s, and is dropped at twice that
// load.
//
// # Saves
//
// An owner's partners are in the three regions with the cheapest links. Each server has an equal share of its region's
// links. An owner whose saves would exceed half of its share of one link prefers another partner, then one of the next
// three regions, and then the least loaded of them all. Owners learn no undeclared capacity: copies leave such a link,
// and a slow backup is replaced.
//
// The journal (journal/backbone.md) has the alternatives and their numbers.
package backbone
