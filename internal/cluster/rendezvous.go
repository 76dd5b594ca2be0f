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
	type scoredIndex struct {
		score uint64
		index int
	}
	order := make([]scoredIndex, len(members))
	for index, member := range members {
		order[index] = scoredIndex{ComputeRendezvousScore(key, member.ID) >> 1, index}
		if member.Live {
			order[index].score |= 1 << 63
		}
	}
	slices.SortFunc(order, func(a, b scoredIndex) int { return cmp.Compare(b.score, a.score) })
	ranked := make([]Member, len(members))
	for rank, entry := range order {
		ranked[rank] = members[entry.index]
	}
	return ranked
}
