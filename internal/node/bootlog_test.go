package node

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
)

func TestOnlyTheSameDataDirectoryProvesTheEndOfAProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a boot ID of its kernel")
	}
	original, copied := t.TempDir(), t.TempDir()
	expectStopped := func(dataDirectory string, bootID cluster.BootID, expected ...cluster.BootID) {
		t.Helper()
		if actual, err := appendBoot(dataDirectory, bootID); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("stopped processes at boot %d = %v, %v; expected %v", bootID, actual, err, expected)
		}
	}
	if err := os.Mkdir(filepath.Join(original, logDirectoryName), 0o700); err != nil {
		t.Fatal(err)
	}
	expectStopped(original, 1)
	expectStopped(original, 2, 1)
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	expectStopped(copied, 3)
	expectStopped(original, 4, 1, 2)
}
