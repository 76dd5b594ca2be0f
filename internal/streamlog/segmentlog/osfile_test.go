package segmentlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// runWithEachWriter calls test with a function that opens a file for blocking calls, and then for io_uring.
func runWithEachWriter(t *testing.T, test func(t *testing.T, openFile func(path string) *osFile)) {
	for name, usesRing := range map[string]bool{"blocking": false, "io_uring": true} {
		t.Run(name, func(t *testing.T) {
			test(t, func(path string) *osFile {
				opened, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
				if err != nil {
					t.Fatal(err)
				}
				file := &osFile{File: opened}
				t.Cleanup(func() { file.Close() })
				if usesRing {
					if file.ring = openRing(); file.ring == nil {
						t.Skip("io_uring is unavailable")
					}
				}
				return file
			})
		})
	}
}

func TestWriteDurablyAcceptsMoreBuffersThanOneSystemCall(t *testing.T) {
	runWithEachWriter(t, func(t *testing.T, openFile func(string) *osFile) {
		path := filepath.Join(t.TempDir(), "file")
		file := openFile(path)
		var expected []byte
		for _, bufferCount := range []int{1, 2, maxBufferCount, maxBufferCount + 1, 3*maxBufferCount + 5} {
			buffers, offset := make([][]byte, bufferCount), int64(len(expected))
			for index := range buffers {
				buffers[index] = bytes.Repeat([]byte{byte(index)}, index%4*1000)
				expected = append(expected, buffers[index]...)
			}
			if bufferCount == 2 { // A blocking write between two others.
				buffers = append(buffers, bytes.Repeat([]byte{1}, maxVectorBytes))
				expected = append(expected, buffers[2]...)
			}
			if err := file.WriteDurably(buffers, offset); err != nil {
				t.Fatalf("write %d buffers: %v", bufferCount, err)
			}
		}
		if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("read %d bytes with error %v, expected the %d written bytes", len(actual), err, len(expected))
		}
	})
}

func TestWriteDurablyFailsAfterAShortWrite(t *testing.T) {
	runWithEachWriter(t, func(t *testing.T, openFile func(string) *osFile) {
		const maxFileBytes = 1 << 26
		file := openFile(filepath.Join(t.TempDir(), "file"))
		var limit unix.Rlimit
		if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
			t.Fatal(err)
		}
		limitErr := unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileBytes, Max: limit.Max})
		err := file.WriteDurably([][]byte{[]byte("header"), []byte("body")}, maxFileBytes-8)
		if err := errors.Join(limitErr, unix.Setrlimit(unix.RLIMIT_FSIZE, &limit)); err != nil {
			t.Fatal(err)
		}
		if !errors.Is(err, unix.EFBIG) {
			t.Errorf("write across RLIMIT_FSIZE: error %v, expected EFBIG", err)
		}
	})
}

func TestWriteDurablyReportsAFailedSync(t *testing.T) {
	runWithEachWriter(t, func(t *testing.T, openFile func(string) *osFile) {
		// This device accepts each write and rejects each sync.
		if err := openFile(os.DevNull).WriteDurably([][]byte{[]byte("record")}, 0); err == nil {
			t.Errorf("write to %s succeeded, expected the error of the sync", os.DevNull)
		}
	})
}
