// Package store is one process's connection to etcd. It knows the generation key, but no subject of package metadata.
//
// A Conn has one client for each etcd member, and hedges requests among them. So a write may be applied late or
// twice, and must obey the rule in write.go.
//
// A Conn also tracks its Position, the newest state of etcd that the node has seen. There are three kinds of commit:
//
//	CommitVerified    requires the Position and no Fence, and returns no result within the FencingDelay of a connection
//	CommitMembership  checks the Position, but also commits after a loss
//	CommitUnverified  ignores the Position; package recovery uses it
//
// Invariants:
//   - The Position only advances, and stops at the first detected loss. Only package recovery replaces it.
//   - After a detected loss, every CommitVerified returns ErrHistoryLost.
package store
