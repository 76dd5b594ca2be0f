package baseline

import (
	"cmp"
	"iter"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/cluster"
)

// hashRing has pointsPerServer hash points for each server of one region.
type hashRing struct {
	pointsPerServer int
	servers         []*server
	points          []ringPoint
}

type ringPoint struct {
	hash        uint64
	serverIndex int
}

// findKey rebuilds the ring if servers have changed, and returns the hash of key and the index of
// the first point at or after it.
func (r *hashRing) findKey(servers []*server, key string) (hash uint64, index int) {
	if !slices.Equal(r.servers, servers) {
		r.servers, r.points = servers, nil
		for serverIndex, s := range servers {
			for pointIndex := range r.pointsPerServer {
				r.points = append(r.points, ringPoint{cluster.ComputeRendezvousScore(strconv.Itoa(pointIndex), s.member.ID), serverIndex})
			}
		}
		slices.SortFunc(r.points, func(a, b ringPoint) int { return cmp.Compare(a.hash, b.hash) })
	}
	hash = xxh3.HashString(key)
	index, _ = slices.BinarySearchFunc(r.points, hash, func(point ringPoint, hash uint64) int { return cmp.Compare(point.hash, hash) })
	return hash, index
}

// walkForward yields the server index of every point once, starting at the point nearest to key.
// servers must not be empty.
func (r *hashRing) walkForward(servers []*server, key string) iter.Seq[int] {
	return func(yield func(int) bool) {
		hash, start := r.findKey(servers, key)
		count := len(r.points)
		if previous := (start + count - 1) % count; hash-r.points[previous].hash <= r.points[start%count].hash-hash {
			start = previous
		}
		for offset := 0; offset < count && yield(r.points[(start+offset)%count].serverIndex); offset++ {
		}
	}
}

// walkOutward yields the server index of every point, ascending by distance to key, without wraparound.
func (r *hashRing) walkOutward(servers []*server, key string) iter.Seq[int] {
	return func(yield func(int) bool) {
		hash, above := r.findKey(servers, key)
		for below := above - 1; below >= 0 || above < len(r.points); {
			index := above
			if above == len(r.points) || (below >= 0 && hash-r.points[below].hash <= r.points[above].hash-hash) {
				index = below
				below--
			} else {
				above++
			}
			if !yield(r.points[index].serverIndex) {
				return
			}
		}
	}
}
