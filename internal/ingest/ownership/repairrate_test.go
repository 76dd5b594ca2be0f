package ownership

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
)

const backlogSegmentBytes = 55_000 // 8,000 bit/s until repairDeadline.

// newBacklogs returns streamCount streams of 2 s segments, the oldest of which expires after firstExpiry.
func newBacklogs(now time.Time, streamCount, segmentCount int, firstExpiry time.Duration) []repairBacklog {
	backlog := repairBacklog{deadline: now.Add(repairDeadline), segmentCount: segmentCount}
	for expiry := firstExpiry; expiry < repairDeadline && len(backlog.expiring) < segmentCount; expiry += 2 * time.Second {
		stored := &entry{expiresAt: now.Add(expiry)}
		stored.Size = backlogSegmentBytes
		backlog.expiring = append(backlog.expiring, stored)
	}
	return slices.Repeat([]repairBacklog{backlog}, streamCount)
}

func TestExpiringRepairRateOmitsSegmentsThatAreFetchedBeforeTheyExpire(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		backlogs      []repairBacklog
		expectedCount int64
	}{
		"ended streams are copied first":  {slices.Concat(newBacklogs(now, 12, 13, 25*time.Second), newBacklogs(now, 1, 110, 95*time.Second)), 0},
		"full windows advance together":   {newBacklogs(now, 3, 157, time.Second), 3 * 23},
		"four of 12 windows may be first": {newBacklogs(now, 12, 157, time.Second), 12 * 9},
	} {
		if actual := computeExpiringRepairBps(now, test.backlogs) / 8000; actual != test.expectedCount {
			t.Errorf("%s: the rate covers %d segments, expected %d", name, actual, test.expectedCount)
		}
	}
}

func TestRepairOfManyFullWindowsLeavesFetchesTheirShare(t *testing.T) {
	const (
		streamCount, segmentCount = 24, 157
		copyBps                   = streamCount * 8 * backlogSegmentBytes / 2
		linkBps                   = copyBps * 300 / 47 // The windows need 47 s of the link.
		requiredBps               = streamCount * segmentCount * 8000
	)
	now := time.Now()
	expiringBps := computeExpiringRepairBps(now, newBacklogs(now, streamCount, segmentCount, time.Second))
	if expiringBps == 0 {
		t.Fatal("the expiring rate of full windows is 0, expected more")
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if fetchBps := linkBps*98/100 - copyBps - requiredBps + expiringBps; fetchBps < linkBps*5/100 {
			t.Errorf("the repair and the copies leave fetches %d bit/s, expected 5%% of %d", fetchBps, linkBps)
		}
	})
}
