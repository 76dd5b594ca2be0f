package httpserver

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/rawsocket"
)

func skipWithoutMemoryFiles(t *testing.T) {
	file, err := createMemoryFile([]byte{0})
	if err != nil {
		t.Skip(err)
	}
	file.Close()
}

func TestConcurrentResponsesShareOneFile(t *testing.T) {
	skipWithoutMemoryFiles(t)
	listener, err := rawsocket.ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	files := newFileCache()
	defer listener.Close()
	// The body exceeds the socket buffers, so each send blocks and continues at its own offset.
	body := make([]byte, 8<<20)
	rand.Read(body)
	for range minSendCount {
		_, release := files.acquireFile(body)
		defer release()
	}
	var transfers sync.WaitGroup
	defer transfers.Wait()
	for offset := range int64(4) {
		client, dialErr := net.Dial("tcp", listener.Addr().String())
		accepted, err := listener.Accept()
		if err != nil || dialErr != nil {
			t.Fatal(err, dialErr)
		}
		transfers.Go(func() {
			defer accepted.Close()
			// The reader's own bytes differ, so only the file can supply the expected ones.
			reader := &sharedReader{Reader: *bytes.NewReader(make([]byte, len(body))), body: body}
			_, _ = reader.Seek(offset, io.SeekStart)
			if size, err := newPlainConn(accepted, files).(io.ReaderFrom).ReadFrom(reader); err != nil || size != int64(len(body))-offset {
				t.Errorf("ReadFrom at offset %d = %d, %v", offset, size, err)
			}
		})
		transfers.Go(func() {
			defer client.Close()
			if actual, err := io.ReadAll(client); !bytes.Equal(actual, body[offset:]) {
				t.Errorf("offset %d: received %d bytes or other bytes: %v", offset, len(actual), err)
			}
		})
	}
}

func TestFileIsClosedAfterExpiryAndLastSend(t *testing.T) {
	skipWithoutMemoryFiles(t)
	synctest.Test(t, func(t *testing.T) {
		cache, body := newFileCache(), make([]byte, minSharedSize)
		for range minSendCount - 1 {
			file, release := cache.acquireFile(body)
			if release(); file != nil {
				t.Fatal("an unpopular body has a file")
			}
		}
		file, release := cache.acquireFile(body)
		time.Sleep(2 * fileLifetime)
		if _, err := file.Stat(); err != nil {
			t.Fatalf("file in use: %v", err)
		}
		release()
		if _, err := file.Stat(); !errors.Is(err, os.ErrClosed) || len(cache.entries)+cache.fileBytes != 0 {
			t.Errorf("Stat = %v with %d entries and %d bytes, expected a closed file and an empty cache", err, len(cache.entries), cache.fileBytes)
		}
	})
}
