// Package linksim emulates wide-area links in user space, over real TCP sockets.
//
// Each process has one Emulator, which holds the bytes that the process writes until their
// computed arrival time. Processes share no clock and no state, so a run can span hosts. An emulated
// listener closes any connection that bypasses the model. docs/lab/link-model.md derives the join floor.
//
// # Effects
//
//   - Round trip: 0.5 ms inside a region. Between regions, 2 ms plus 13 µs per great-circle kilometer. A client adds
//     20 ms.
//   - Handshake: A dial takes one round trip. The TLS handshake is real, and its bytes cross the emulated link.
//   - Slow start: --initial-window packets of 1,460 bytes, but at most a receiver's initial 64 KiB, doubling each
//     round trip up to 16 MiB. No restart after idle.
//   - Client link: Limits each direction of each of the client's connections.
//   - Server link: All of the server's connections share its egress rate max-min fairly.
//   - Send buffer: 16 MiB. Write blocks when it is full, until its deadline.
//   - Close: The end of the stream follows the buffered bytes.
//   - Acknowledgements: A sender learns of an arrival half a round trip later. It can read its unacknowledged bytes
//     and its busy time, as from TCP_INFO; both count real bytes.
//   - Reset: Discards the unsent bytes and frees the link. The receiver gets what is in flight, and then ECONNRESET.
//   - Delay change: Applies to existing connections, and keeps the byte order.
//   - Links between regions: With region_link_gbps, segment bodies from one region to another share one first-in,
//     first-out queue. Each host has the share of its servers.
//   - Partition: Bytes to or from the node are held and dials hang. Clients still reach it. Either direction can be
//     cut alone, and a region can keep its internal links.
//   - etcd: Its client and peer ports are behind the same links and partitions.
//
// Rates are payload rates. Every policy's servers have the kernel settings (docs/operate/install.md) of a deployed
// one.
//
// # Scaled segments
//
// A synthetic body starts with a marker and its full size, which rates, slow start and buffers charge. All other bytes
// count at their true size. A body arrives in pieces of at most 0.5 s of the path's rate. Under TLS the emulator sees
// the plaintext first.
//
// Nodes get capacities and bitrates that are shrunk by the same factor as the bodies.
//
// # Batches
//
// With --read-interval, a delivery after a connection's first body arrives at the next multiple of that interval, so
// that many share one wake-up. Workloads with channel switches are exempt. A worker reads it one to two intervals
// later, of which one counts as the next request's latency.
//
// That adds up to three intervals to a delivery's lag, and does not delay joins, moves or resumes. With
// --coalesce-responses, the headers of a response, a copy or an append arrive with the body, up to 250 ms late, except for a
// connection's first body.
//
// # What is not modelled
//
//   - Packet loss, queues in routers, packet headers (5 ms of a segment), and a server's ingress rate.
//   - BBR's pacing, which adds about 7 ms to a join, and its pause of 200 ms in every 10 s.
//   - BBR's favor for a new connection on a saturated link. The model shares it equally, so such joins take up to
//     twice their real time.
//   - The CPU time and the backpressure of the bytes that a scaled body omits.
//   - TCP in a partition: a one-way partition never stalls the other direction, and held bytes move at once when it
//     heals.
//   - A host's kernel. A paused process also stops its bytes in flight and its dials, a listener's backlog is four,
//     and a closed port refuses at once.
package linksim
