package media

import (
	"slices"
	"testing"
)

func TestCountersOfConsecutiveSegments(t *testing.T) {
	readCounters := func(counters ...byte) map[uint16][2]byte {
		var segment []byte
		for _, counter := range counters {
			next := newPacket(256, nil)
			next.setCounter(counter)
			segment = slices.Concat(segment, next, newPacket(nullPID, nil))
		}
		return ReadCounters(segment)
	}
	for _, testCase := range []struct {
		earlier, later []byte
		expected       bool
	}{
		{[]byte{3, 4}, []byte{5, 6}, true},
		{[]byte{3, 4}, []byte{6, 7}, false},
		{[]byte{3, 4}, []byte{4, 5}, false},
		{[]byte{3, 4}, []byte{0, 1}, true}, // A muxer that resets them.
		{nil, []byte{9}, true},
	} {
		if actual := CanContinueCounters(readCounters(testCase.earlier...), readCounters(testCase.later...)); actual != testCase.expected {
			t.Errorf("counters %v can continue %v = %v, expected %v", testCase.later, testCase.earlier, actual, testCase.expected)
		}
	}
}
