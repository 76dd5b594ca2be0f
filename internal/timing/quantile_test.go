package timing

import (
	"testing"
	"time"
)

func TestGetQuantileReturnsNearestRank(t *testing.T) {
	ascending := make([]time.Duration, 100)
	for index := range ascending {
		ascending[index] = time.Duration(index + 1)
	}
	for quantile, expected := range map[float64]time.Duration{0: 1, 0.07: 7, 0.5: 50, 0.99: 99, 0.991: 100, 1: 100} {
		if actual := GetQuantile(ascending, quantile); actual != expected {
			t.Errorf("GetQuantile(1..100, %v) = %d, expected %d", quantile, actual, expected)
		}
	}
}
