package cluster

import "github.com/zeebo/xxh3"

// ComputeRendezvousScore returns the weight of node for key. Nodes that pick the candidate with
// the highest score agree without communication.
func ComputeRendezvousScore(key string, node NodeID) uint64 {
	return xxh3.HashStringSeed(string(node), xxh3.HashString(key))
}
