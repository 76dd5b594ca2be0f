// Package events runs the event feed on a directory node. metadata.EventStore stores the feed, and package webhook pushes it.
//
//	a change of a stream --same transaction--> outbox --sequencer--> pages --Feed--> readers
//
// Invariants:
//   - An event exists if and only if etcd has committed its change. No node keeps one in memory only.
//   - The feed has the order of etcd's revisions, and an event's ID is its offset.
//   - Ranks and delays only choose who sequences. Concurrent sequencers are safe.
package events
