// Package result holds the mergeable results of the workers and hosts of a lab run, and turns
// their sum into the report.
//
// # Figures
//
// The report derives its keys (report.Report and Details) from these measurements:
//
//   - Join time: From the scheduled arrival, on cold connections, to the last byte of the first segment. A viewer
//     neither leaves nor switches before that. One that is never served counts as infinite.
//   - Spilled join above floor: Against the floor of the nearest other region, which is at most that of the nearest
//     region with room. An HLS player's floor includes its two playlists.
//   - Failed region's joins above floor: Arrivals while their whole region is paused or killed, against a join without
//     a redirect in the nearest other region.
//   - Encoded to last byte: From the scheduled completion of a segment, for those completed after the viewer's
//     arrival.
//   - Saved to last byte: The same segments. Measured in the broadcaster's worker. For a large stream, that worker's
//     viewers stand for all.
//   - Upload acknowledgement: The upload's duration, minus the time that its body takes at 100 Mbit/s.
//   - Key request; first save: The duration of each broadcaster's key request and first upload, also in the warm-up.
//   - Failover acknowledgement: The duration of an upload that needed a second attempt after a kill or a pause.
//   - Displaced resume: From a kill or a pause to the next segment of each viewer whose request failed.
//   - Viewer return: From the end of a kill until the servers have 95% of their former slots, rounded up to the next
//     sample.
//   - Repair time: From a fault until no server reports a segment without a second copy, to the second. Repairs that
//     begin after the next fault, and over 15 s after this one, do not count. longest_repair_ms is the longest of one
//     stream on one server, from its takeover.
//   - Control traffic: All that a node sends to other nodes, except segment bodies.
//
// # Stages of a join
//
// The stages add up to the join time. Each is summed over the exchanges that led to the first segment.
//
//   - wait: Before such an exchange: a late start, silent nodes, refusals and backoff.
//   - connect, handshake: The TCP and the TLS handshake.
//   - redirect, playlist, headers: From a request to the headers of a redirect, of a playlist and of the segment.
//   - body: From the segment's headers to its last byte.
//
// # Invalid runs
//
// A report is invalid if:
//
//   - the workers' timers were late by more than 50 ms at p99, or ever by more than 1 s;
//   - a worker ran out of file descriptors or ports;
//   - more than 1% of the initial viewers were still joining at time 0;
//   - no upload was acknowledged, or a viewer had no entry list although --entry is servers;
//   - a fault would excuse a failure if it had touched the stream, and its snapshot lacks that stream;
//   - a process crashed, a fault hit no node, or a host's result is missing.
package result
