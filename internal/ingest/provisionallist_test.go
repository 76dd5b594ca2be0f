package ingest

import (
	"errors"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

func TestWindowIsNotListedAsEmptyWhileARestoreAwaitsServers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		for _, isProvisional := range []bool{true, false} {
			c.metadata.mu.Lock()
			c.metadata.records[testStream] = metadata.StreamRecord{IsProvisional: isProvisional}
			c.metadata.mu.Unlock()
			if _, err := c.servers[0].ListWindow(t.Context(), testStream); err == nil || errors.Is(err, cluster.ErrStreamUnknown) == isProvisional {
				t.Errorf("error with IsProvisional %v = %v, expected ErrStreamUnknown only for a final record", isProvisional, err)
			}
		}
	})
}
