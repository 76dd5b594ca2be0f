package ingress

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

type fakeDatagramConnection struct {
	fakeConnection
	isResponsive bool
}

func (c *fakeDatagramConnection) IsResponsive() bool { return c.isResponsive }

func TestOnlyAResponsiveEncoderHoldsTheStreamBeforeItsFirstFrame(t *testing.T) {
	for isResponsive, expectedCount := range map[bool]int64{true: 20, false: 1} {
		synctest.Test(t, func(t *testing.T) {
			var openCount atomic.Int64
			connection := &fakeDatagramConnection{fakeConnection{behavior: "no frame"}, isResponsive}
			connection.closed, connection.cancel = context.WithCancel(t.Context())
			newTestService(failingCluster{&openCount}).ServeConnection(t.Context(), "fake", connection)
			if openCount.Load() != expectedCount {
				t.Errorf("open calls with isResponsive %t = %d, expected %d", isResponsive, openCount.Load(), expectedCount)
			}
		})
	}
}
