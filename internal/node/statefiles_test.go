package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestFailedWriteOfPositionIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "missing", positionFileName)
		expected := metadata.Position{Revision: 7}
		peertest.StartService(t, newStateFile(path, func() metadata.Position { return expected }, slog.New(slog.DiscardHandler)).saveChanges)
		synctest.Wait()
		if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(stateSaveInterval)
		synctest.Wait()
		if actual, err := readState[metadata.Position](path); err != nil || actual != expected {
			t.Errorf("readState = %+v, %v, expected %+v", actual, err, expected)
		}
	})
}
