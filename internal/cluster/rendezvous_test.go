package cluster_test

import (
	"fmt"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
)

// BenchmarkRankMembers ranks the servers of the largest region.
func BenchmarkRankMembers(b *testing.B) {
	members := make([]cluster.Member, 156)
	for index := range members {
		members[index] = cluster.Member{ID: cluster.NodeID(fmt.Sprint("server-", index)), Live: true}
	}
	for b.Loop() {
		cluster.RankMembers("stream", members)
	}
}
