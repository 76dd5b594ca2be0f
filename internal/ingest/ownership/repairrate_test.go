package ownership

import (
	"slices"
	"testing"
	"time"
)

func TestExpiringRepairRateOmitsSegmentsThatAreFetchedBeforeTheyExpire(t *testing.T) {
	const segmentBytes = 55_000 // 8,000 bit/s until repairDeadline.
	now := time.Now()
	// newBacklogs returns streamCount streams of 2 s segments, the oldest of which expires after firstExpiry.
	newBacklogs := func(streamCount, segmentCount int, firstExpiry time.Duration) []repairBacklog {
		backlog := repairBacklog{deadline: now.Add(repairDeadline), segmentCount: segmentCount}
		for expiry := firstExpiry; expiry < repairDeadline && len(backlog.expiring) < segmentCount; expiry += 2 * time.Second {
			stored := &entry{expiresAt: now.Add(expiry)}
			stored.Size = segmentBytes
			backlog.expiring = append(backlog.expiring, stored)
		}
		return slices.Repeat([]repairBacklog{backlog}, streamCount)
	}
	for name, test := range map[string]struct {
		backlogs      []repairBacklog
		expectedCount int64
	}{
		"ended streams are copied first":  {slices.Concat(newBacklogs(12, 13, 25*time.Second), newBacklogs(1, 110, 95*time.Second)), 0},
		"full windows advance together":   {newBacklogs(3, 157, time.Second), 3 * 23},
		"four of 12 windows may be first": {newBacklogs(12, 157, time.Second), 12 * 9},
	} {
		if actual := computeExpiringRepairBps(now, test.backlogs) / 8000; actual != test.expectedCount {
			t.Errorf("%s: the rate covers %d segments, expected %d", name, actual, test.expectedCount)
		}
	}
}
