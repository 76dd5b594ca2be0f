// Package egress decides when each transfer of a server starts. It paces starts slightly below
// the link capacity, so that transfers queue here, by priority, and not in the network.
//
// # Order
//
//  1. Saves and copies.
//  2. Window fetches and repair, within their share. They fail at their deadline.
//  3. First segments, up to 75% of the link. While live deliveries are near their deadlines, up to the unreserved
//     share, at least 5%.
//  4. Live deliveries, earliest deadline first.
//  5. First segments beyond their share.
//  6. Catch-up. At its deadline, the segment is chosen again.
//  7. Window fetches and repair beyond their share. They fail at their deadline.
//
// Pages, scripts, listings, clip playlists and the uploads of a sender whose uploads are not saved count as window fetches.
//
// First segments and live deliveries start at their deadline, whatever the load. Once a save has waited 0.4 s for a
// backup that answers pings, orders 4 to 7 pause while that delay grows, for at most 10% of the link.
//
// # Rates
//
// Transfers start at 86% of the capacity, and at 98% once they have waited for a second. The share of window fetches
// and repair is what viewers and copies leave of those 98%, from 1 to 20%. While a repair waits, fetches get at most
// 10%. A repair keeps to its reservation while viewers wait, and otherwise to 1.6 times that, or 25 MB/s if that is
// more.
package egress
