package httpserver

import "testing"

func TestOutdatedWindowDoesNotProveASmallReceiveBuffer(t *testing.T) {
	for _, testCase := range []struct {
		windowBytes, size int
		expected          bool
	}{
		{windowBytes: 20_000, size: 100_000, expected: false},
		{windowBytes: 20_000, size: 1_500_000, expected: true},
		{windowBytes: 1_000_000, size: 1_500_000, expected: false},
		{windowBytes: 0, size: 1_500_000, expected: false},
	} {
		if actual := (sendProgress{windowBytes: testCase.windowBytes}).exceedsReceiveBuffer(testCase.size); actual != testCase.expected {
			t.Errorf("%d bytes exceed the buffer behind a window of %d = %v, expected %v", testCase.size, testCase.windowBytes, actual, testCase.expected)
		}
	}
}
