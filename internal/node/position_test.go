package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

func TestFailedWriteOfPositionIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "missing", positionFileName)
		expected := metadata.Position{Revision: 7}
		go savePositions(t.Context(), path, func() metadata.Position { return expected }, slog.New(slog.DiscardHandler))
		synctest.Wait()
		if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(positionSaveInterval)
		synctest.Wait()
		if actual, err := readPosition(path); err != nil || actual != expected {
			t.Errorf("readPosition = %+v, %v, expected %+v", actual, err, expected)
		}
	})
}
