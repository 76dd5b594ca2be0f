package ownership

import "slices"

// positionRanges is a set of positions, as the first and the last position of each range, ascending.
type positionRanges []uint64

// newPositionRanges sorts positions in place.
func newPositionRanges(positions []uint64) (ranges positionRanges) {
	slices.Sort(positions)
	for _, position := range positions {
		if last := len(ranges) - 1; last >= 0 && position <= ranges[last]+1 {
			ranges[last] = position
		} else {
			ranges = append(ranges, position, position)
		}
	}
	return ranges
}

func (r positionRanges) containsPosition(position uint64) bool {
	index, isBound := slices.BinarySearch(r, position)
	return isBound || index%2 == 1
}

// intersectRanges returns the positions that are in both sets. A nil r has all positions.
func (r positionRanges) intersectRanges(other positionRanges) positionRanges {
	if r == nil {
		return other
	}
	common := positionRanges{}
	for len(r) >= 2 && len(other) >= 2 {
		if first, last := max(r[0], other[0]), min(r[1], other[1]); first <= last {
			common = append(common, first, last)
		}
		if r[1] < other[1] {
			r = r[2:]
		} else {
			other = other[2:]
		}
	}
	return common
}
