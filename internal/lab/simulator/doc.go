// Package simulator runs a workload in virtual time on the product's placement, admission, segment
// choice, egress and retry code, with the link model of linksim. docs/lab/simulator.md describes its use.
//
// Each region has its own calendar, random source and measurements, and the regions run in
// parallel between barriers. State that several regions read changes only at a barrier, so a
// result depends on the seed alone.
//
// # Model
//
//   - Placement: One placement.Policy per directory node, fed by incremental reports at the agent's intervals and by
//     delayed region summaries. Commands take half a round trip.
//   - Admission, egress: admission.Budget and egress.Queue on every server, and an admission.Lease for every slot.
//     selection.ChooseSegment gives each delivery its deadline, and decides what a viewer that is behind skips.
//   - Links: Max-min fair sharing of each server's link among first segments, live deliveries and copies, recomputed
//     every 5 ms. Handshakes and slow start use the formulas of the link model.
//   - Backbone: One queue for each direction between two regions. A save's wait there is reported, and delays no
//     segment. details.backbone has that, the busiest link, and the copies between continents with their lower bound.
//   - Viewers: Every join and resume individually, driven by the Go viewer's retry.Policy, with redirects, refusals,
//     spill and return, moves, channel switches, leaves and idle expiry. Entry lists are 0 to 30 s old. The initial
//     audience enters at directory nodes. An HLS viewer loads two playlists first, and leaves silently. A raid's
//     notice starts the target's replicas on the audience's servers. A replica's established viewers receive each
//     segment as one batch.
//   - Replicas: Every segment travels hop by hop through the source tree. Each server pair has a connection that
//     starts cold, except from an origin to its gateways. Only a subscription's first segment meets slow start, and
//     warm-ups cost no bytes.
//   - Parts: Each travels like a segment, and has its own sample in saved_to_last_byte_ms. A join gets the newest
//     whole segment, and then the open one's parts.
//   - Faults: A killed, paused or partitioned node stops reporting. Its viewers and subscribers leave after the
//     product's timeouts, its streams get a new epoch after 1.3 s, its lease ends after 5 s (the product's lasts 10
//     s), and it returns empty.
//   - Recovery: Viewers resume at the product's standbys. A replica leaves a source whose copy is 1.5 s late, and a
//     server whose copies have grown moves viewers away.
//
// It checks one promise, freshness (no delivery later than 6 s after its save), and only in workloads without faults.
//
// # Omissions
//
// It does not model CPU time, disks, packet loss, etcd, uploads, freshness proofs, gap markers, window fetches, or
// repair and its reservation. Nor does it model resets of late bodies, or the exchange of admission holds between
// nodes. Slow viewers are served like any other, and HLS viewers retry and switch like Go viewers. A resume ends with
// the standby's newest segment, where run waits up to 2 s more for the next one, and a cut-off region evacuates each
// viewer to its standby. A cpu_limit, or a fault on a metadata or host target, is listed in details.unmodeled_events,
// and a one-way partition acts in both directions. Take fault figures from run.
package simulator
