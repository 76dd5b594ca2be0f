package ingest

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func TestNothingIsSavedWhileTheRecordCannotBeStored(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		var isWritable atomic.Bool
		c.servers[1].options.SaveRecord = func(string, uint64) error {
			if isWritable.Load() {
				return nil
			}
			return errors.New("no space left on device")
		}
		c.servers[0].expectRejected(t, 0, http.StatusServiceUnavailable, api.ProblemUnavailable)
		isWritable.Store(true)
		time.Sleep(time.Minute)
		c.servers[0].expectSaved(t, "a", 0, http.StatusOK, 1)
	})
}
