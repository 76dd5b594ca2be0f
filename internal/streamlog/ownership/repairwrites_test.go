package ownership

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

func TestOnlyASlowWriteAtTheLeastLimitRaisesTheBaseTime(t *testing.T) {
	for limitBytes, expected := range map[int]time.Duration{minRepairWriteBytes: 200 * time.Millisecond, 4 * minRepairWriteBytes: 2 * time.Millisecond} {
		writes, key := newRepairWrites(), segmentlog.Key{Stream: "show", Number: 1}
		writes.baseWriteTime, writes.limitBytes = 2*time.Millisecond, limitBytes
		writes.addInFlight(key, minRepairWriteBytes)
		writes.completeWrite(key, 200*time.Millisecond, false)
		if writes.baseWriteTime != expected {
			t.Errorf("baseWriteTime with a limit of %d bytes = %v, expected %v", limitBytes, writes.baseWriteTime, expected)
		}
	}
}
