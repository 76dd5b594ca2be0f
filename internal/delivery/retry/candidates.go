package retry

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"bitlark.example/bitlark/internal/api"
)

// DrawEntries returns indexes of servers, drawn by weight without replacement: two of the first
// server's region, and then two of other regions, as far as they exist. Weights must be positive.
func DrawEntries(servers []api.EntryServer, random *rand.Rand) []int {
	const drawCount = 2
	drawn := make([]int, 0, 2*drawCount)
	for draw := range cap(drawn) {
		getWeight := func(index int) float64 {
			if isLocal := servers[index].Region == servers[0].Region; isLocal != (draw < drawCount) || slices.Contains(drawn, index) {
				return 0
			}
			return float64(servers[index].Weight)
		}
		totalWeight := 0.0
		for index := range servers {
			totalWeight += getWeight(index)
		}
		threshold, weightSum := random.Float64()*totalWeight, 0.0
		for index := range servers {
			weightSum += getWeight(index)
			if weightSum > threshold {
				drawn = append(drawn, index)
				break
			}
		}
	}
	return drawn
}

// ListCandidates returns entries, and then directories. Neighbors among those share a region and
// its faults, so the 1st, 2nd, 4th, 8th and so on precede the others.
func ListCandidates[Node any](entries, directories []Node) []Node {
	candidates := append(make([]Node, 0, len(entries)+len(directories)), entries...)
	for _, isFirstPass := range [...]bool{true, false} {
		for index, directory := range directories {
			if isPowerOfTwo := bits.OnesCount(uint(index+1)) == 1; isPowerOfTwo == isFirstPass {
				candidates = append(candidates, directory)
			}
		}
	}
	return candidates
}

// rotation cycles through standbys and then entries.
type rotation[Node comparable] struct {
	standbys, entries []Node
	index             int
	// returnCount counts the returns to the viewer's server or first standby since index has advanced.
	returnCount int
}

// selectNext returns the next node that is not in flight or, if all are, the next node. In an outage, server and the first
// standby precede each entry. When it ends, most viewers then need one handshake, and none at the few directory nodes.
func (r *rotation[Node]) selectNext(isOutage bool, server Node, isInFlight func(Node) bool) (node Node) {
	if isOutage && 0 < len(r.standbys) && len(r.standbys) <= r.index {
		returns := [...]Node{server, r.standbys[0], server}
		for _, node := range returns[r.returnCount:] {
			r.returnCount++
			if node != *new(Node) && !isInFlight(node) {
				return node
			}
		}
	}
	r.returnCount = 0
	nodeCount := len(r.standbys) + len(r.entries)
	for range nodeCount + 1 {
		r.index %= nodeCount
		if r.index < len(r.standbys) {
			node = r.standbys[r.index]
		} else {
			node = r.entries[r.index-len(r.standbys)]
		}
		r.index++
		if !isInFlight(node) {
			break
		}
	}
	return node
}
