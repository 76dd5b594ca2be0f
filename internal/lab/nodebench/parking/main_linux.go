// Command parking is a prototype that bounds the gain of serving waiting viewers without a goroutine
// each. Every design parses, verifies, signs and responds alike, for the scenarios small-VIEWERS-1.
// Usage: bitlark-lab bench small-1500-1 --server DESIGN=PATH. See journal/delivery-cost.md.
package main

import (
	"bufio"
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/httpserver"
	"bitlark.example/bitlark/internal/lab/nodebench/load"
	"bitlark.example/bitlark/internal/rawsocket"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/token"
)

const (
	batchInterval = 25 * time.Millisecond
	batchCount    = 80
)

func require[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// wheel is a timing wheel with one bucket for each batch of a segment duration.
type wheel[T any] struct {
	mu      sync.Mutex
	index   int
	buckets [batchCount][]T
}

func (w *wheel[T]) addWaiter(waiter T, tickCount int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	bucket := &w.buckets[(w.index+tickCount)%batchCount]
	*bucket = append(*bucket, waiter)
}

func (w *wheel[T]) takeBatch() (batch []T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.index = (w.index + 1) % batchCount
	batch, w.buckets[w.index] = w.buckets[w.index], nil
	return batch
}

type server struct {
	listener net.Listener
	signer   *token.Signer
	body     []byte
}

func (s *server) verifyRequest(request *http.Request) token.Claims {
	claims, _ := s.signer.VerifyToken(request.URL.RawQuery, time.Now()) // A join has no valid token.
	claims.Stream, claims.Server = "stream-0", "edge-server"
	return claims
}

func (s *server) setHeaders(header http.Header, claims token.Claims) {
	claims.RenewExpiry(time.Now())
	api.SetPlaybackHeaders(header)
	api.SetSegmentHeaders(header, segment.Info{Number: 1})
	header["Link"] = []string{"<http://192.0.2.1:8443/v1/streams/stream-0/live?" + s.signer.SignToken(claims) + `>; rel="next"`}
	header["Content-Length"] = []string{"1000"}
}

func (s *server) serveWithGoroutines(wakeupCount int) error {
	var waiters wheel[chan struct{}]
	go func() {
		for range time.Tick(batchInterval) {
			for _, granted := range waiters.takeBatch() {
				granted <- struct{}{}
			}
		}
	}()
	return httpserver.Serve(context.Background(), s.listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		claims, granted := s.verifyRequest(request), make(chan struct{}, 1)
		for index := range wakeupCount {
			waiters.addWaiter(granted, batchCount/wakeupCount)
			if timing.WaitForChange(request.Context(), granted, 3*time.Second) == nil && index == 0 {
				s.setHeaders(writer.Header(), claims)
			}
		}
		_, _ = writer.Write(s.body)
	}), httpserver.Options{Logger: slog.Default()})
}

func transferBytes(number uintptr, descriptor int32, buffer []byte) int {
	size, _, _ := unix.RawSyscall(number, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	return int(size)
}

// serveWithLoop ignores partial reads and writes. If isCoalesced is true, it reads only once for each batch.
func (s *server) serveWithLoop(isCoalesced bool) error {
	type viewer struct {
		descriptor int32
		claims     token.Claims
	}
	var waiters wheel[viewer]
	epoll := require(unix.EpollCreate1(0))
	var events [256]unix.EpollEvent
	var source bytes.Reader
	input, reader := make([]byte, 2048), bufio.NewReader(nil)
	readRequests := func(uintptr) (isDone bool) {
		for eventCount := uintptr(len(events)); eventCount == uintptr(len(events)); {
			eventCount, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
			for _, event := range events[:eventCount] {
				if size := transferBytes(unix.SYS_READ, event.Fd, input); size > 0 {
					source.Reset(input[:size])
					reader.Reset(&source)
					waiters.addWaiter(viewer{event.Fd, s.verifyRequest(require(http.ReadRequest(reader)))}, batchCount)
				}
			}
		}
		return false
	}
	if !isCoalesced {
		_ = unix.SetNonblock(epoll, true)
		go func() { _ = require(os.NewFile(uintptr(epoll), "epoll").SyscallConn()).Read(readRequests) }()
	}
	go func() {
		header, output := make(http.Header), new(bytes.Buffer)
		for range time.Tick(batchInterval) {
			if isCoalesced {
				readRequests(0)
			}
			for _, granted := range waiters.takeBatch() {
				clear(header)
				s.setHeaders(header, granted.claims)
				output.Reset()
				output.WriteString("HTTP/1.1 200 OK\r\n")
				_ = header.Write(output)
				output.WriteString("\r\n")
				output.Write(s.body)
				transferBytes(unix.SYS_WRITE, granted.descriptor, output.Bytes())
			}
		}
	}()
	for {
		socket := require(s.listener.Accept()).(*rawsocket.Conn)
		_ = require(socket.SyscallConn()).Control(func(original uintptr) {
			descriptor := require(unix.Dup(int(original)))
			_ = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(descriptor)})
		})
		socket.Close()
	}
}

func main() {
	s := &server{require(rawsocket.ListenTCP(os.Args[2])), require(token.NewSigner([][]byte{{1}})), load.NewBody(0, 1000)}
	switch design := os.Args[1]; design {
	case "two-wakeups":
		panic(s.serveWithGoroutines(2))
	case "one-wakeup":
		panic(s.serveWithGoroutines(1))
	default:
		panic(s.serveWithLoop(design == "coalesced-loop"))
	}
}
