// Package load is the load worker of the lab: a process that runs its share of the broadcasters,
// viewers, lookups and window fetches open-loop, and records what they send and receive.
//
// # Clients
//
//   - Viewer, broadcaster: The public client package.
//   - HLS player: Opens the entry and the media playlist, and fetches the three newest segments. Its join ends with
//     the first. Like hls.js it uses blocking reloads, but on its one connection. Where they are not offered it
//     reloads once in each target duration, or in half of it after an unchanged playlist. It remembers a 301, uses no
//     content steering, and leaves silently. After an error, or 3 s without a playlist or 10 s without another file,
//     it reopens the stream at its next entry.
//   - Site: Each worker fetches each region's entry list every 10 s, and gives each viewer one of the last three, so
//     lists are 0 to 30 s old. The directory nodes are the fallback. For a raid with a notice it calls POST
//     /v1/admin/streams/{stream}/raid.
//
// In a raid with a notice, Go viewers use FollowRaids. The site asks for the spread (docs/integrate/raids.md) that has
// the peak rate of the event's over and shape. A join time counts from the end of the viewer's own countdown, and
// includes the 10 ms by which the announcement's transit postpones it. HLS players switch at their scheduled times,
// and prepare 300 ms earlier. Viewers that arrive in the last second before at, or later, cancel an open request.
//
// With TLS, every connection makes a full TLS 1.3 handshake (X25519MLKEM768, a P-256 certificate without a chain), and
// clients have an initial window of 10 packets. The initial viewers join at 400 a second, or within 40 s. They always
// start at directory nodes, on shared connections, because at servers their ramp would be a raid on every stream. A
// worker takes 160 KiB for each viewer, and touches all of that memory at its start. Workers that run only raids or
// only the background's arrivals take twice as much, so that a garbage collection rarely delays a measured join.
//
// # Schedule
//
// The load is open-loop: arrivals and uploads happen on schedule, whatever has become of earlier ones. After the
// measured period the load runs for 4 s more, so that its last joins can complete.
//
// One segment in 20 is fetched from the window at a random age. Each segment of a stream that an event selects is
// fetched twice, once as late as the window and the run allow. A fetch is retried for 15 s, each time in the next
// region.
package load
