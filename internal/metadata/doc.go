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
package metadata
