package hedgeddial

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

type countedConnection struct {
	net.Conn
	openCount *atomic.Int32
}

func (c countedConnection) Close() error {
	c.openCount.Add(-1)
	return nil
}

func TestHedgeDial(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	for _, test := range []struct {
		name              string
		dialTimes         []time.Duration
		dialErr           error
		expectedTime      time.Duration
		expectedDialCount int32
	}{
		{"no loss", []time.Duration{roundTrip}, nil, roundTrip, 1},
		{"lost SYN", []time.Duration{time.Second + roundTrip, roundTrip}, nil, Delay + roundTrip, 2},
		{"long path", []time.Duration{2 * Delay, 2 * Delay}, nil, 2 * Delay, 2},
		{"both connect at once", []time.Duration{Delay + roundTrip, roundTrip}, nil, Delay + roundTrip, 2},
		{"refused", []time.Duration{roundTrip}, syscall.ECONNREFUSED, roundTrip, 1},
		{"lost SYN and refused", []time.Duration{time.Second, roundTrip}, syscall.ECONNREFUSED, Delay + roundTrip, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var dialCount, openCount atomic.Int32
			startedAt := time.Now()
			connection, err := HedgeDial(t.Context(), func(ctx context.Context) (net.Conn, error) {
				if !timing.SleepFor(ctx, test.dialTimes[dialCount.Add(1)-1]) {
					return nil, ctx.Err()
				} else if test.dialErr != nil {
					return nil, test.dialErr
				}
				openCount.Add(1)
				return countedConnection{openCount: &openCount}, nil
			})
			if elapsed := time.Since(startedAt); elapsed != test.expectedTime || !errors.Is(err, test.dialErr) {
				t.Errorf("%s: error %v after %v, expected %v after %v", test.name, err, elapsed, test.dialErr, test.expectedTime)
			}
			if err == nil {
				connection.Close()
			}
			if synctest.Wait(); dialCount.Load() != test.expectedDialCount || openCount.Load() != 0 {
				t.Errorf("%s: %d dials left %d connections, expected %d and 0", test.name, dialCount.Load(), openCount.Load(), test.expectedDialCount)
			}
		})
	}
}
