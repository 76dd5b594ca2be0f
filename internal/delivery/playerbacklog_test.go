package delivery

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

// measurePlayerRecovery stalls a broadcast for stallDuration, and then saves its backlog at once. playerCount HLS players
// of one server request every segment in order. The result is the time from the stall's end to the last late segment.
func measurePlayerRecovery(t *testing.T, playerCount int, stallDuration, repairDuration time.Duration) time.Duration {
	recoveryTimes := make([]time.Duration, playerCount)
	runScenario(t, func(t *testing.T, f *fixture) {
		const lastNumber = 60
		var savedCount atomic.Uint64
		savedCount.Store(1)
		server, stallEndsAt := f.servers["a"], time.Now().Add(10*time.Second+stallDuration)
		var players sync.WaitGroup
		for index := range playerCount {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
			session, err := server.OpenSession(request, SessionRequest{Stream: testStream, Policy: playerPolicy})
			if err != nil {
				t.Fatal(err)
			}
			session.CommitSlot()
			players.Go(func() {
				defer session.Close()
				for number := uint64(1); number <= lastNumber; number++ {
					for savedCount.Load() < number {
						time.Sleep(100 * time.Millisecond)
					}
					session.grantedBytes = 0 // Each real request has a new Session.
					requested, err := f.ReadSegment(t.Context(), testStream, number)
					if err = cmp.Or(err, session.WriteSegment(t.Context(), httptest.NewRecorder(), requested)); err != nil {
						t.Errorf("segment %d: %v", number, err)
						return
					}
					if time.Since(requested.SavedAt) > timeouts.FreshnessBound {
						recoveryTimes[index] = time.Since(stallEndsAt)
					}
				}
			})
		}
		players.Go(func() {
			time.Sleep(time.Until(stallEndsAt))
			ctx, cancel := context.WithTimeout(t.Context(), repairDuration)
			defer cancel()
			for ctx.Err() == nil {
				_ = server.options.Scheduler.AcquireGrant(ctx, egress.ClassRepair, segmentSize, time.Now().Add(time.Minute)) // It fails when ctx ends.
			}
		})
		for dueAt := time.Now(); savedCount.Load() < lastNumber; savedCount.Add(1) {
			if dueAt = dueAt.Add(segmentDuration); dueAt.After(stallEndsAt.Add(-stallDuration)) {
				time.Sleep(time.Until(stallEndsAt))
			}
			time.Sleep(time.Until(dueAt))
			f.saveSegment(testStream, testBitrateBps)
		}
		players.Wait()
	})
	return slices.Max(recoveryTimes)
}

func TestPlayersOfAFullServerCatchUpInTimeAfterAStall(t *testing.T) {
	for name, test := range map[string]struct {
		playerCount                   int
		stallDuration, repairDuration time.Duration
		isKnownIssue                  bool
	}{
		"spare capacity":          {70, 6 * time.Second, 48 * time.Second, false},
		"short stall":             {88, 6 * time.Second, 0, false},
		"short stall with repair": {88, 6 * time.Second, 48 * time.Second, false},
		"long stall":              {88, 8 * time.Second, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			recoveryTime := measurePlayerRecovery(t, test.playerCount, test.stallDuration, test.repairDuration)
			assertPromise := func(t testing.TB) {
				if recoveryTime != 0 {
					t.Errorf("a segment was over %v old %v after the stall, expected none", timeouts.FreshnessBound, recoveryTime)
				}
			}
			if test.isKnownIssue {
				knownissue.ExpectFailure(t, assertPromise)
			} else {
				assertPromise(t)
			}
		})
	}
}
