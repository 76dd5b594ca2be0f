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
package backbone
