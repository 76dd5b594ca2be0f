package cluster

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// ComputeRendezvousScore returns the weight of node for key. Nodes that pick the candidate with
// the highest score agree without communication.
func ComputeRendezvousScore(key string, node NodeID) uint64 {
	return xxh3.HashStringSeed(string(node), xxh3.HashString(key))
}

// RankMembers returns the live members before the others, each group in the rendezvous order of key.
func RankMembers(key string, members []Member) []Member {
	getScore := func(member Member) uint64 {
		score := ComputeRendezvousScore(key, member.ID) >> 1
		if member.Live {
			score |= 1 << 63
		}
		return score
	}
	return slices.SortedFunc(slices.Values(members), func(a, b Member) int {
		return cmp.Compare(getScore(b), getScore(a))
	})
}
