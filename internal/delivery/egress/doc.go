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
// First segments and live deliveries start at their deadline, whatever the load. Once a save has waited 0.4 s for a
// backup that answers pings, orders 4 to 7 pause while that delay grows, for at most 10% of the link.
package egress
