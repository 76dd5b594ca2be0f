package load

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusalIsSharedOnlyForItsAddressAndLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialCount := 0
		dial := shareRefusals(func(context.Context, string) (net.Conn, error) { dialCount++; return nil, syscall.ECONNREFUSED })
		for _, step := range []struct {
			delay    time.Duration
			address  string
			expected int
		}{{0, "a", 1}, {refusalLifetime - 1, "a", 1}, {0, "b", 2}, {1, "a", 3}} {
			time.Sleep(step.delay)
			if _, err := dial(t.Context(), step.address); !errors.Is(err, syscall.ECONNREFUSED) || dialCount != step.expected {
				t.Errorf("step %+v: error = %v after %d dials", step, err, dialCount)
			}
		}
	})
}
