package ownership

import "slices"

// numberRanges is a set of numbers, as the first and the last number of each range, ascending.
type numberRanges []uint64

// newNumberRanges sorts numbers in place.
func newNumberRanges(numbers []uint64) (ranges numberRanges) {
	slices.Sort(numbers)
	for _, number := range numbers {
		if last := len(ranges) - 1; last >= 0 && number <= ranges[last]+1 {
			ranges[last] = number
		} else {
			ranges = append(ranges, number, number)
		}
	}
	return ranges
}

func (r numberRanges) containsNumber(number uint64) bool {
	index, isBound := slices.BinarySearch(r, number)
	return isBound || index%2 == 1
}

// intersectRanges returns the numbers that are in both sets. A nil r has all numbers.
func (r numberRanges) intersectRanges(other numberRanges) numberRanges {
	if r == nil {
		return other
	}
	common := numberRanges{}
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
