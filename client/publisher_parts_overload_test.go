package client

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// A canceled request closes its connection, and the next TLS handshake costs a server more than a part.
func TestLatePartsKeepTheirConnections(t *testing.T) {
	const slowCount, recoveryCount, maxCanceledCount = 1000, 100, 300
	// A path with this delay needs a window of several parts.
	const normalDelay = 900 * time.Millisecond
	for _, slowDelay := range []time.Duration{3 * time.Second, 4 * time.Second, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var canceledCount, requestCount, meanDelay atomic.Int64
			run := publishParts(t, slowCount+2*recoveryCount, 20*time.Millisecond, func(run *partsRun, position int, _ *Part) {
				slowNode := func(request *http.Request) (response *http.Response, err error) {
					body, _ := io.ReadAll(request.Body) // A kernel takes it at once. Only a canceled request fails.
					request.Body = io.NopCloser(bytes.NewReader(body))
					// The delays vary between 50 and 150%, so that hedges win and lose.
					if timing.SleepFor(request.Context(), time.Duration(meanDelay.Load()*(50+requestCount.Add(1)*37%101)/100)) {
						response, err = run.log.handleRequest(request)
					}
					if request.Context().Err() != nil {
						canceledCount.Add(1)
						return nil, request.Context().Err()
					}
					return response, err
				}
				switch position {
				case 2:
					meanDelay.Store(int64(slowDelay))
					run.transport.setNode("owner", slowNode)
					run.transport.setNode("backup", slowNode)
				case slowCount:
					meanDelay.Store(int64(normalDelay))
				}
			})
			if run.err != nil || canceledCount.Load() > maxCanceledCount {
				t.Errorf("with a delay of %v, %d requests are canceled and the error is %v, expected at most %d and none",
					slowDelay, canceledCount.Load(), run.err, maxCanceledCount)
			}
			for _, failed := range run.failed {
				if position, _ := strconv.Atoi(strings.TrimSuffix(failed, "?")); position > slowCount+recoveryCount {
					t.Fatalf("part %d is dropped, expected no drop after %d", position, slowCount+recoveryCount)
				}
			}
		})
	}
}
