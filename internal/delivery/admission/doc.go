// Package admission decides whether a server has egress capacity for a viewer. It performs no
// I/O and reads no clock.
//
// # Limits
//
// The limits are shares of the capacity. The background is the reservation for window fetches and repair.
//
//   - A new viewer, or one that moves from a draining replica, needs viewers at or below 88%, with copies 93%, and with
//     the background 95%.
//   - A displaced viewer, one that moves from a draining or overcommitted server, and a switch to a higher bitrate need
//     all three at or below 97%.
//
// Window fetches reserve their requested rate, averaged over 10 s, up to 10%. Repair reserves the rate that sends in 48
// s the windows that are shared with the largest partner, or with all suspected ones. When the background grows,
// viewers move to servers with room. After a switch to a lower rendition, a slot keeps the difference for 10 s.
//
// # Capacity that is kept for displaced viewers
//
// Each item names displaced viewers, and then the capacity that a server keeps from new viewers for them:
//
//   - Their server has been silent for 0.7 s: For 3 s, an equal share of their rate on each other server of the
//     region.
//   - This server had them before its restart: Their rate, until they return or for 30 s. It comes from
//     restart-reserve.json, or with an empty disk from a directory node. If none knows it, it is the whole capacity,
//     until no resume has arrived for 10 s.
//   - Their slots have expired here, but not their tokens: Their rate for those 20 s, unless it is at most 4% of the
//     link.
//   - Several have just been admitted: Three times their rate, which decays in 1.5 s. Recent new viewers may still
//     have 1% of the link.
//   - One has not fitted: All, for 3 s.
//   - One has asked in the last minute, and reservations are above 95%: All, until 3 s after they fall below.
//
// A directory node that finds no capacity for a displaced viewer starts an admission hold of 3 s for that viewer's
// region, which each retry extends. So does the refusal of a server whose region is mostly full. The hold reaches the
// directory nodes of the 16 nearest regions and their servers, and the refusal waits 250 ms for that. It cannot cross
// a complete partition. The journal (journal/displaced-priority.md) has the reasons.
package admission
