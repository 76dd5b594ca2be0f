package httpserver

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/transport/rawsocket"
)

func TestConcurrentResponsesShareOneCopy(t *testing.T) { checkSharedTransfers(t, false) }

func TestResponsesContinueFromTheHeapAfterAPipeError(t *testing.T) { checkSharedTransfers(t, true) }

func checkSharedTransfers(t *testing.T, hasBrokenPipes bool) {
	listener, err := rawsocket.ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	pipes := newPipeCache()
	defer listener.Close()
	// The body exceeds the socket buffers, so each send blocks and continues at its own offset.
	body := make([]byte, 8<<20)
	rand.Read(body)
	for range minSendCount {
		_, release := pipes.acquireParts(body)
		defer release()
	}
	expected := bytes.Clone(body)
	if hasBrokenPipes {
		pipes.idlePipes = slices.Repeat([]scratchPipe{{pipe{-1, -1}, -1}}, 3)
	} else {
		clear(body) // Only the pipes can supply the expected bytes.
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
			reader := &sharedReader{Reader: *bytes.NewReader(make([]byte, len(body))), body: body}
			_, _ = reader.Seek(offset, io.SeekStart)
			if size, err := newPlainConn(accepted, pipes).(io.ReaderFrom).ReadFrom(reader); err != nil || size != int64(len(body))-offset {
				t.Errorf("ReadFrom at offset %d = %d, %v", offset, size, err)
			}
		})
		transfers.Go(func() {
			defer client.Close()
			if actual, err := io.ReadAll(client); !bytes.Equal(actual, expected[offset:]) {
				t.Errorf("offset %d: received %d bytes or other bytes: %v", offset, len(actual), err)
			}
		})
	}
}

func TestPipesAreClosedAfterExpiryAndLastSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, body := newPipeCache(), make([]byte, minSharedSize)
		for range minSendCount - 1 {
			parts, release := cache.acquireParts(body)
			if release(); parts != nil {
				t.Fatal("an unpopular body has pipes")
			}
		}
		parts, release := cache.acquireParts(body)
		time.Sleep(2 * entryLifetime)
		if _, errno := cache.sendPart(-1, parts, 0); errno != unix.EBADF || len(cache.idlePipes) != 1 {
			t.Fatalf("send to an invalid socket = %v with %d idle pipes, expected EBADF and 1", errno, len(cache.idlePipes))
		}
		if size, err := unix.IoctlGetUint32(cache.idlePipes[0].reader, unix.TIOCINQ); size != 0 || err != nil {
			t.Errorf("the idle pipe has %d bytes and error %v, expected none", size, err)
		}
		var before, after unix.Stat_t
		if err := unix.Fstat(parts[0].reader, &before); err != nil {
			t.Fatalf("pipe in use: %v", err)
		}
		release()
		if unix.Fstat(parts[0].reader, &after) == nil && after.Ino == before.Ino {
			t.Error("the pipe is open after its last send")
		}
		if len(cache.entries)+cache.partCount+len(cache.idlePipes) != 0 {
			t.Errorf("%d entries, %d parts and %d idle pipes, expected none", len(cache.entries), cache.partCount, len(cache.idlePipes))
		}
	})
}

func TestBodyAboveThePartLimitHasNoPipes(t *testing.T) {
	if parts := copyToPipes(make([]byte, pipeBufferCount*pipeBufferSize+1), 1); parts != nil {
		t.Errorf("parts = %v, expected nil", parts)
	}
}
