package fault

import (
	"context"
	"errors"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/lab/runner/plan/plantest"
	"bitlark.example/bitlark/internal/lab/runner/result"
)

func TestSnapshotHasOnlyPlacementsThatTheFaultHasNotChanged(t *testing.T) {
	const faultAt, faultEnd = 15 * time.Second, 18 * time.Second
	for name, test := range map[string]struct {
		startAt, answerAt time.Duration
		epoch             uint64
		isKnown           bool
		sourceCount       int
	}{
		"old broadcast":                              {0, 0, 3, true, 2},
		"old broadcast, first request fails":         {0, faultAt - time.Second, 3, true, 2},
		"old broadcast, answer after the fault":      {0, faultAt, 1, false, 0},
		"opens just after the fault":                 {faultAt - time.Second, faultAt + time.Second, 1, true, 0},
		"starts in the fault, and opens after it":    {faultAt + time.Second, faultEnd + time.Second, 1, true, 0},
		"starts in the fault, and has failed over":   {faultAt + time.Second, faultAt + time.Second, 2, false, 0},
		"starts after the fault, which excuses none": {faultEnd + time.Second, 0, 1, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := plantest.NewPlan(t)
				clock, stream := p.NewClock(), &p.Scenario.Streams[0]
				stream.StartAt, stream.EndAt = test.startAt, p.Scenario.Duration
				injector := &Injector{Plan: p, GetStream: func(ctx context.Context, name string) (client.StreamStatus, error) {
					if clock.GetElapsed() < test.answerAt {
						return client.StreamStatus{}, errors.New("stream is offline")
					}
					status, err := getFakeStream(ctx, name)
					status.Epoch = test.epoch
					return status, err
				}}
				placement, isKnown := injector.takeSnapshot(t.Context(), clock, faultAt, faultEnd)[stream.Name]
				if isKnown != test.isKnown || len(placement.Sources) != test.sourceCount {
					t.Errorf("placement = %+v, known %t, expected %d sources, known %t", placement, isKnown, test.sourceCount, test.isKnown)
				}
			})
		})
	}
}

func TestSnapshotIsCompleteWithoutAnyOneHost(t *testing.T) {
	const faultAt = 15 * time.Second
	for _, hostCount := range []int{2, 3, 5} {
		for stalledHost := range hostCount {
			synctest.Test(t, func(t *testing.T) {
				merged := make(result.Snapshot)
				var streamCount int
				for host := range hostCount {
					p := plantest.NewPlan(t)
					p.Hosts, streamCount = make([]string, hostCount), len(p.Scenario.Streams)
					if injector := (&Injector{Plan: p, Host: host, GetStream: getFakeStream}); host != stalledHost {
						maps.Copy(merged, injector.takeSnapshot(t.Context(), p.NewClock(), faultAt, faultAt))
					}
				}
				if len(merged) != streamCount {
					t.Errorf("without host %d of %d the snapshot has %d streams, expected %d", stalledHost, hostCount, len(merged), streamCount)
				}
			})
		}
	}
}
