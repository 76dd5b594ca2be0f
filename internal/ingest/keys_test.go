package ingest

import (
	"context"
	"testing"
	"time"
)

func (*fakeMetadata) IsKeyCurrent(string, string, int64) bool { return true }

func (m *fakeMetadata) HoldKey(_ string, revision int64) bool {
	return m.loadedKeyRevision.Load() >= revision
}

func (m *fakeMetadata) LoadKey(_ context.Context, stream string) error {
	m.loadedKeyRevision.Store(m.getRecord(stream).Revision)
	return nil
}

func TestOwnerLoadsItsKeyWithoutAnUpload(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 0)
		owner, _ := c.getHolders()
		if err := owner.DrainStreams(t.Context()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * keyLoadInterval)
		if actual, expected := c.metadata.loadedKeyRevision.Load(), c.metadata.getRecord(testStream).Revision; actual != expected {
			t.Errorf("the key was loaded at revision %d, expected that of the handover, %d", actual, expected)
		}
	})
}
