package cluster

import (
	"testing"
	"time"
)

func TestSlownessNeedsRepeatedLossesOfTime(t *testing.T) {
	const sampleInterval = 100 * time.Millisecond
	for _, test := range []struct {
		stallCount           int
		stall, gap, idleTime time.Duration
		expected             Slowness
	}{
		{stallCount: 1, stall: time.Hour, expected: SlownessNone},
		{stallCount: 2, stall: time.Second, gap: 20 * time.Second, expected: SlownessRecent},
		{stallCount: 3, stall: time.Second, gap: 20 * time.Second, expected: SlownessLasting},
		{stallCount: 9, stall: time.Second, gap: longStallInterval, expected: SlownessNone},
		{stallCount: 9, stall: 600 * time.Millisecond, gap: 9 * time.Second, expected: SlownessNone},
		{stallCount: 6, stall: 600 * time.Millisecond, gap: 400 * time.Millisecond, expected: SlownessRecent},
		{stallCount: 12, stall: 600 * time.Millisecond, gap: 400 * time.Millisecond, expected: SlownessLasting},
		{stallCount: 20, stall: 600 * time.Millisecond, idleTime: lastingInterval, expected: SlownessRecent},
		{stallCount: 20, stall: 600 * time.Millisecond, idleTime: SlownessLifetime, expected: SlownessNone},
		{stallCount: 3, stall: time.Second, gap: 50 * time.Second, idleTime: 2 * lastingInterval, expected: SlownessLasting},
		{stallCount: 3, stall: time.Second, gap: 50 * time.Second, idleTime: 50 * time.Second, expected: SlownessRecent},
		{stallCount: 3, stall: time.Second, gap: 50 * time.Second, idleTime: longStallInterval, expected: SlownessNone},
	} {
		now := time.Unix(1e9, 0)
		detector := NewSlownessDetector(now)
		recordSamples := func(count int, interval time.Duration) {
			for range count {
				now = now.Add(interval)
				detector.RecordSample(now, 0)
			}
		}
		for range test.stallCount {
			recordSamples(int(test.gap/sampleInterval), sampleInterval)
			recordSamples(1, test.stall)
		}
		recordSamples(int(test.idleTime/sampleInterval), sampleInterval)
		if actual := detector.GetSlowness(now); actual != test.expected {
			t.Errorf("slowness after %+v = %d", test, actual)
		}
	}
}
