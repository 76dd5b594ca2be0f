// Package metadata keeps the cluster's membership, stream records and stream keys in etcd.
//
// A Client has one embedded type for each subject. Each depends only on those above it:
//
//	store.Conn            connections, hedging, transactions and watches (package store)
//	Membership            this node's registration and lease, the roster and its relays
//	KeyStore              verification of stream keys, and the table of replaced keys and takedowns
//	StreamStore           stream records, which change by compare-and-swap
//	EncoderStore          the state of ffmpeg's runs
//	EventStore            the event feed, which the writes of StreamStore and CommandStore fill through an outbox
//	CommandStore          key replacements, takedowns and announced raids, each applied at most once
//	recovery.Participant  the fence and the restore (package recovery), which reaches the subjects through recoveryNode
//
// The methods of Client itself span subjects. Maintenance is the client of the `bitlark etcd` commands.
//
// Invariants:
//   - Records and keys are read and written only in an etcd that continues this node's Position and has no fence.
//     Membership also works in a fence, because holders must stay reachable.
//   - A late or repeated copy of any write changes nothing; see store/write.go.
//   - The roster and the cached keys outlast an outage of etcd, so running broadcasts and viewers do not need it.
//
// # The key table
//
// The key table has the latest key, takedown and access of each stream whose key was ever replaced or deleted, or
// whose access was set. Every node follows the whole table, and every server stores it.
//
//   - A key's order is a counter, whose base rises with each restore. No clock is compared.
//   - The cursor is the revision of the last change. A node that has missed changes reads only those, and lists the
//     table after a compaction or more than 32 changes.
//   - A change is acknowledged once a server has it on disk.
//   - A restore keeps the latest entry among etcd, the backup and all servers. A first key returns only from etcd, the
//     backup or a node that uses it.
//   - If two keys of an earlier release have no order, the restore revokes both and lists the stream.
//
// An owner saves only with a key that it has read at or after its record's revision. A node without etcd answers 503,
// not 401, to a key that it has not cached.
//
// # Keys in etcd
//
// Each value is {"version": 1, "value": ...}. A node refuses a value of another version. A copy of a write can arrive
// at any later time, so each has a condition that it and all later writes of its subject make false permanently. All keys
// are under /bitlark/.
//
//   - nodes/member/ID. Value: Role, region, addresses, capacity, boot ID and access settings. Kept: Until the node is
//     removed.
//   - nodes/lease/ID. Value: Present while the node runs. Kept: 10 s lease.
//   - streams/NAME. Value: The record of a live or in-window stream. Kept: Until it is retired.
//   - retired/NAME. Value: The record of any other stream, which keeps its numbers from being reused. Kept:
//     Permanently.
//   - keys/NAME. Value: SHA-256 of the stream key. Kept: Until a takedown.
//   - key-order/NAME. Value: The order of the key or of its deletion. Kept: Permanently.
//   - takedowns/NAME. Value: The highest number that the last takedown (docs/integrate/takedown.md) covers. Kept:
//     Permanently: a server can return at any time.
//   - unconfirmed-takedowns/NAME. Value: The record that a takedown has replaced, whose servers must confirm it. Kept:
//     Until they have.
//   - access/NAME. Value: The version of the last change of access, which is odd for a private stream. Kept:
//     Permanently.
//   - privacy-version. Value: Nothing. Its revision is that of the last change of a node's private-streams. Kept:
//     Permanently.
//   - revocation. Value: The last change of the key table. Kept: Replaced.
//   - raids/NAME. Value: An announced raid (docs/integrate/raids.md). Kept: 30 s after its switch.
//   - event-outbox/RANDOM. Value: The events (docs/integrate/events.md) of one change, written in its transaction.
//     Kept: Until a directory node moves them to the feed.
//   - event-pages/INDEX, event-head. Value: 128 compressed events each; the first and the next offset. Kept: A day;
//     replaced.
//   - webhooks/HASH. Value: The sender and the cursor of one URL. Kept: Until a restore.
//   - commands/NAME, removals/ID. Value: Modified by each admin call and removal, so that a late write fails. Kept:
//     Collected.
//   - writers/BOOT-ID. Value: Modified by each transaction of that process, which shows whether etcd has lost one.
//     Kept: Collected.
//   - last-writer, writer-horizon, collection. Value: The last writer; the revision below which writers are collected;
//     the time of the last collection. Kept: Replaced.
//   - generation. Value: Identifies the contents of etcd, with the minimum number. After a loss of data, it is the
//     fence. Kept: Replaced.
//   - initialization. Value: Keeps a late bitlark etcd init out of an emptied etcd. Kept: While that command runs.
//   - relays/REGION. Value: The node that relays the membership to its region. Kept: Replaced.
//   - recovery/, republished/. Value: What nodes write back to a fenced etcd. Kept: Until the restore ends.
//   - restore-result/, cold-start-floor. Value: The result of the last restore; the time of the last cold start. Kept:
//     Replaced.
//   - ended-before-restore/NAME/HASH. Value: An ended broadcast that a server has written back. Kept: Permanently;
//     grows only in a restore.
//   - encoders/NAME. Value: The name, variants and init.mp4 files of the stream's latest ffmpeg run, its blocked
//     files, and the waiting runs. Kept: 25 h lease.
//   - uptime. Value: With an external etcd: the expiry of the lease that shows its starts. Kept: Replaced.
//   - windows/NAME/ID. Value: After a loss, or with an interim copy: server ID stores segments of the stream. Kept:
//     630 s lease.
//
// Every 30 days a directory node collects the keys that have not changed since the previous collection. It collects
// writers/ only while every registered server is up. A collection changes the version (docs/reference/api.md) of each
// stream without a recent admin call.
//
// # When etcd is slow
//
//   - The preferred member is silent: A request also goes to the next member after each 400 ms, or twice the recent
//     latency.
//   - etcd is overloaded: A node has four batches of 32 reads, and of 32 swaps, in flight, newest first. An embedded
//     member commits the writes of 10 ms together.
//   - No answer to a directory node for 1.5 s: A lookup of a stream that it does not know as live gets 503 at once.
//   - The leader is lost: An election follows in 0.5 to 2 s. Give an external etcd --heartbeat-interval=50
//     --election-timeout=500.
//   - A node's lease renewals are over 5 s apart: It ignores the expiry of other leases until its own have been on
//     time for 10 s.
//   - 100 or more nodes are registered: One relay in each region watches the membership for the others. The first node
//     that misses a relay for 5 s takes the role.
package metadata
