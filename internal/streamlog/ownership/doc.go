// Package ownership is the deterministic core of ingest: it numbers the segments of each stream, saves
// them on two servers, replaces failed servers, and repairs and expires the window. Requests, messages,
// ticks and I/O completions go into a Node, and Effects come out. The package reads no clock and does no I/O.
//
// # Model
//
// A process is a server ID and a boot ID. An epoch is one broadcast and one pair of processes, the holders:
// the owner assigns numbers, and the backup stores the second copy. The stream's record in the metadata store
// names the current epoch, and changes by compare-and-swap. A save needs both holders, and not the store.
//
// Messages can be lost, delayed or repeated. A process can pause for any time, or restart with an empty or
// old disk. Rosters can be outdated. The servers of one failure domain can fail together, and can have
// duplicates: new processes with their IDs that start while the old ones still run.
//
// An epoch ends in one of two ways:
//
//   - A holder seals the epoch, copies the segment in flight to the next holders, and swaps the record
//     (coordinator.go). Numbering continues without a gap, and no clock is involved.
//   - Without a running holder, another server proves that the pair has stopped (stopproof.go), and
//     continues above the ceiling, the highest reserved number (recoverer.go). Unless both holders have
//     reported their disks, that is a jump: the skipped numbers are an unresolved range (unresolved.go).
//
// # Invariants
//
//  1. A number has one content. An epoch assigns each number once, and the ranges of epochs are disjoint.
//  2. A segment is exposed only once it is durable on two servers. The owner writes first, and has one segment in flight.
//  3. Only the memory of a running holder proves that a number below the ceiling is unused. A restarted
//     process has no role in an earlier epoch.
//  4. An upload has one number. While an unresolved range may contain the upload, its retry gets 503.
//  5. At most one pair saves. A pair needs a holder's lease or a quorum of the record's voters (isolation.go).
//     A jump needs the expiry of both leases and an intersecting quorum (votes.go), or the restart or removal of each holder.
//     Two restarts suffice only if one proves the end of its predecessor, or the record has too few voters (duplicates.go).
//  6. Silence, a refused connection and a single new process prove no stop. A timeout can start a sealed takeover,
//     which is safe whether or not the partner runs.
//  7. The holders are in two failure domains, and no domain has two voters (partners.go, voters.go).
//     In a cluster of one domain, each server counts as a domain.
//
// With renditions, an entry has a section of each that advances (metadata.Multiplex, multiplexer.go). The invariants hold for each.
//
// # Structure
//
// The state of a stream is level-triggered: handlers record facts, and stream.advanceState starts what the facts
// require. stream has the record, the role, the tail and the phase. Its components have the rest:
//
//	requestQueue       admits uploads, starts and ends, and answers them
//	broadcastActivity  times the broadcast out
//	appender           saves one entry at a time on both holders
//	failureDetector    judges the partner, and issues freshness proofs
//	coordinator        seals the epoch and starts the next one
//	participant        answers coordinators and recoverers
//	recoverer          closes an epoch without a running holder
//	window             indexes, stores and expires the entries
//	repair             fetches missing entries
//	interimSource      offers the window to another server while no epoch replaces a lost partner
//	interimCopy        fetches such a window
//	recordAccess       reads and swaps the record
//
// The tests check the invariants in seeded fault schedules, in exhaustive models, and with each safety rule
// removed from the source. docs/design/ingest.md has the timings and the commands.
package ownership
