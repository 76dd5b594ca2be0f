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
// # Invariants
//
//  1. Records and keys are read and written only in an etcd that continues this node's Position and has no fence.
//     Membership also works in a fence, because holders must stay reachable.
//  2. A late or repeated copy of any write changes nothing; see store/write.go.
//  3. The roster and the cached keys outlast an outage of etcd, so running broadcasts and viewers do not need it.
//  4. An event is stored in the transaction of the change that it describes.
//
// # The key table
//
// The key table has the latest key, takedown and access of each stream whose key was ever replaced or deleted, or whose
// access was set. Every node follows the whole table, and every server stores it.
//
//   - A key's order is a counter, whose base rises with each restore. No clock is compared.
//   - The cursor is the revision of the last change. A node that has missed changes reads only those, and lists the
//     table after a compaction or more than maxReplayedChangeCount changes.
//   - A change is acknowledged once servers of two failure domains have it on disk.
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
// at any later time, so each has a condition that it and all later writes of its subject make false permanently. All
// keys are under /bitlark/.
//
// These are kept until an operator or a later state removes them:
//
//	nodes/member/ID             role, region, addresses, capacity, boot ID and access settings, until the node is removed
//	streams/NAME                the record of a live or in-window stream, until it is retired
//	keys/NAME                   SHA-256 of the stream key, until a takedown
//	unconfirmed-takedowns/NAME  the record that a takedown has replaced, until its servers have confirmed that
//	event-outbox/RANDOM         the events of one change, until a directory node moves them to the feed
//	pending-swaps/NAME          with an external etcd, a swap that grants numbers, until any access to the record completes it
//	webhooks/HASH               the sender and the cursor of one URL, until a restore
//	recovery/, republished/     what nodes write back to a fenced etcd, until the restore ends
//	initialization              keeps a late `bitlark etcd init` out of an emptied etcd, while that command runs
//
// These expire:
//
//	nodes/lease/ID     present while the node runs, with a lease of store.LeaseTTLSeconds
//	raids/NAME         an announced raid, until timeouts.RaidLinger after its switch
//	event-pages/INDEX  eventsPerPage compressed events, for EventRetention
//	encoders/NAME      the EncoderRecord of the stream's latest ffmpeg run, for at least encoderLifetime
//	windows/NAME/ID    server ID stores segments of the stream, after a loss or as an interim copy; for two retentions
//
// These are permanent:
//
//	retired/NAME                    the record of any other stream, which keeps its numbers from being reused
//	key-order/NAME                  the order of the key or of its deletion
//	takedowns/NAME                  the highest number that the last takedown covers; a server can return at any time
//	access/NAME                     the version of the last change of access, which is odd for a private stream
//	ended-before-restore/NAME/HASH  an ended broadcast that a server has written back; these grow only in a restore
//
// These have one value, which is replaced:
//
//	generation        identifies the contents of etcd, with the minimum number; after a loss of data, it is the fence
//	revocation        the last change of the key table
//	privacy-version   empty; its revision is that of the last change of a node's private-streams
//	event-head        the first and the next offset of the feed
//	relays/REGION     the node that relays the membership to its region
//	restore-result/   the result of the last restore
//	cold-start-floor  the time of the last cold start
//	uptime            with an external etcd, the expiry of the lease that shows its starts
//	last-writer       the process that has made the last transaction
//	writer-horizon    the revision below which writers are collected
//	collection        the time of the last collection
//
// These are collected:
//
//	commands/NAME, removals/ID  modified by each admin call and removal, so that a late write fails
//	disk-losses/ID              when the server was removed or started with an empty disk, which its usage does not outlast
//	writers/BOOT-ID             modified by each transaction of that process, which shows whether etcd has lost one
//
// Every collectionInterval a directory node collects the keys that have not changed since the previous collection. It
// collects writers/ only while every registered server is up. A collection changes the version (docs/reference/api.md)
// of each stream without a recent admin call.
//
// # When etcd is slow
//
//   - While the preferred member does not answer, a request also goes to the next member after each
//     store.MinHedgeDelay, or twice the recent latency.
//   - A node has at most store.MaxBatchesInFlight batches of reads, and as many of swaps, in flight, newest first. An
//     embedded member commits concurrent writes together (package etcdserver).
//   - A directory node refuses the lookup of a stream that it does not know as live at once, if etcd has not answered
//     for longer than the lookup may take.
//   - After the loss of the leader, an election follows in 0.5 to 2 s. Give an external etcd --heartbeat-interval=50
//     --election-timeout=500.
//   - A node whose lease renewals are more than maxContactGap apart ignores the expiry of other leases, until its own
//     have been on time for the duration of a lease.
//   - From largeFleetMemberCount registered nodes, one relay in each region watches the membership for the others. The
//     first node that misses a relay for 5 s takes the role.
package metadata
