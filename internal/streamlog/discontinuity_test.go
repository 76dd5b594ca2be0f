package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/segment"
)

func (s *testServer) readInfo(t *testing.T, number uint64) segment.Info {
	t.Helper()
	saved, err := s.ReadSegment(t.Context(), testStream, number)
	if err != nil {
		t.Fatal(err)
	}
	return saved.Info
}

func TestDiscontinuityCountRisesAcrossAForcedFailover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		for position, index := range []int{0, 2, 4} {
			c.servers[0].expectSaved(t, "a", index, http.StatusCreated, uint64(position+1))
			time.Sleep(time.Second)
		}
		before, reservedLimit := c.servers[0].readInfo(t, 3), c.metadata.getRecord(testStream).ReservedLimit
		_, _, server := c.stopHoldersUntilForcedFailover()
		server.expectSaved(t, "b", 0, http.StatusCreated, reservedLimit+1)
		if after := server.readInfo(t, reservedLimit+1); !after.Discontinuity || after.DiscontinuityCount <= before.DiscontinuityCount {
			t.Errorf("segment %+v follows the count %d, expected a discontinuity with a higher count", after, before.DiscontinuityCount)
		}
	})
}

func TestUnusedIndexesAreNoDiscontinuity(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].expectSaved(t, "a", 19, http.StatusCreated, 1)
		upload := ingest.Upload{Stream: testStream, Key: testKey, BroadcastID: "a", Index: 110, UnusedIndexCount: 90, Body: []byte("next")}
		if _, err := c.getBystander().UploadSegment(t.Context(), upload); err != nil {
			t.Fatal(err)
		}
		if info := c.servers[0].readInfo(t, 2); info.Discontinuity {
			t.Errorf("segment = %+v, expected no discontinuity", info)
		}
	})
}
