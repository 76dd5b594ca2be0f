package linksim

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

func TestHTTPOverRealSocketsIsDelayedAndCounted(t *testing.T) {
	network := &testNetwork{t: t}
	server := network.startNode(Endpoint{Kind: KindServer, RateBps: 25e9})
	httpServer := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(newSegmentBody(0))
	})}
	go func() { _ = httpServer.Serve(server.listener) }()
	defer httpServer.Close()
	worker := network.newEmulator(Endpoint{})
	transport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return worker.DialAs(ctx, newReferenceClient(), address)
	}}
	defer transport.CloseIdleConnections()

	startedAt := time.Now()
	response, err := (&http.Client{Transport: transport}).Get("http://" + server.address)
	requireNoError(t, err)
	defer response.Body.Close()
	expectBytes(t, response.Body, newSegmentBody(0))
	floor := Path{RoundTrip: ClientRoundTrip + localRoundTrip, RateBps: ReferenceRateBps}.ComputeColdFetch(fullBytes)
	if elapsed := time.Since(startedAt); elapsed < floor-3*earlyTolerance {
		t.Errorf("fetch took %v, expected at least %v", elapsed, floor)
	}
	traffic := server.GetTraffic()
	if counts := traffic[KindClient]; len(traffic) != 1 || counts.PayloadBytes != fullBytes || counts.ControlBytes == 0 {
		t.Errorf("traffic = %v, expected %d payload bytes and some control bytes to clients", traffic, fullBytes)
	}
}

func TestListenerClosesPlainConnection(t *testing.T) {
	server := (&testNetwork{t: t}).startNode(Endpoint{Kind: KindServer})
	socket, err := net.Dial("tcp", server.address)
	requireNoError(t, err)
	defer socket.Close()
	_, err = socket.Write([]byte("GET / HTTP/1.1\r\n\r\n"))
	requireNoError(t, err)
	if reply, _ := io.ReadAll(socket); len(reply) != 0 {
		t.Errorf("reply = %q, expected none", reply)
	}
}

func TestStalledReceiverBlocksNoOtherAndLosesNothing(t *testing.T) {
	network := &testNetwork{t: t}
	server, peer := network.startNode(Endpoint{Kind: KindServer}), network.startNode(Endpoint{Kind: KindServer})
	stalledReceiver, stalledSender := server.connectFromNode(peer)
	data := make([]byte, 3*MaxWindowBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	_, err := stalledSender.Write(data[:MaxWindowBytes]) // More than the kernel buffers.
	requireNoError(t, err)
	var writer sync.WaitGroup
	writer.Go(func() {
		for piece := range slices.Chunk(data[MaxWindowBytes:], 10_007) {
			_, _ = stalledSender.Write(piece)
		}
		_ = stalledSender.(interface{ CloseWrite() error }).CloseWrite()
	})
	receiver, sender := server.connectFromNode(peer)
	measureTransfer(t, sender, receiver, newSegmentBody(0))
	if actual, err := io.ReadAll(stalledReceiver); err != nil || !bytes.Equal(actual, data) {
		t.Errorf("ReadAll returned %d bytes and %v, expected the %d written bytes", len(actual), err, len(data))
	}
	writer.Wait()
	measureTransfer(t, stalledReceiver, stalledSender, []byte("reply after half close"))
}

func TestWriteFailsAfterReceiverCloses(t *testing.T) {
	network := &testNetwork{t: t}
	server := network.startNode(Endpoint{Kind: KindServer})
	client, accepted := server.connectFrom(network.newEmulator(Endpoint{}), newReferenceClient())
	requireNoError(t, client.Close())
	requireNoError(t, accepted.SetWriteDeadline(time.Now().Add(30*time.Second)))
	var err error
	for err == nil {
		_, err = accepted.Write(newSegmentBody(0))
	}
	if netError, isNetError := err.(net.Error); !isNetError || netError.Timeout() { //nolint:errorlint // net/http does the same.
		t.Errorf("Write returned %v, expected a connection error", err)
	}
}

func TestIdleConnectionsHaveNoGoroutines(t *testing.T) {
	const connectionCount = 200
	network := &testNetwork{t: t}
	server, peer := network.startNode(Endpoint{Kind: KindServer}), network.startNode(Endpoint{Kind: KindServer})
	initialCount := runtime.NumGoroutine()
	for range connectionCount {
		receiver, sender := server.connectFromNode(peer)
		measureTransfer(t, sender, receiver, []byte("x"))
	}
	if addedCount := runtime.NumGoroutine() - initialCount; addedCount > connectionCount/10 {
		t.Errorf("%d connections added %d goroutines, expected none", connectionCount, addedCount)
	}
}

// BenchmarkDelivery reports the cost of a request and a response on warm connections. With -cpu 1
// the emulated delays overlap, so ns/op is the CPU time of both ends.
func BenchmarkDelivery(b *testing.B) {
	network := &testNetwork{t: b}
	server, worker := network.startNode(Endpoint{Kind: KindServer}), network.newEmulator(Endpoint{})
	request, response := make([]byte, 200), slices.Concat(make([]byte, 400), newSegmentBody(0))
	const connectionCount = 4000
	clients := make(chan net.Conn, connectionCount)
	var dials sync.WaitGroup
	for range connectionCount {
		dials.Go(func() {
			client, accepted := server.connectFrom(worker, Endpoint{Kind: KindClient, RateBps: 1e9})
			clients <- client
			go func() {
				buffer := make([]byte, len(request))
				for _, err := io.ReadFull(accepted, buffer); err == nil; _, err = io.ReadFull(accepted, buffer) {
					_, _ = accepted.Write(response)
				}
			}()
		})
	}
	dials.Wait()
	b.SetParallelism(max(1, connectionCount/runtime.GOMAXPROCS(0)))
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		client, buffer := <-clients, make([]byte, len(response))
		for iterations.Next() {
			_, _ = client.Write(request)
			if _, err := io.ReadFull(client, buffer); err != nil {
				b.Error(err)
			}
		}
	})
}

// BenchmarkTimingError reports the error of real one-way delays against the model.
func BenchmarkTimingError(b *testing.B) {
	network := &testNetwork{t: b}
	server := network.startNode(Endpoint{Kind: KindServer})
	client, accepted := server.connectFrom(network.newEmulator(Endpoint{}), newReferenceClient())
	var errors []time.Duration
	for b.Loop() {
		errors = append(errors, measureTransfer(b, accepted, client, []byte("x"))-(ClientRoundTrip+localRoundTrip)/2)
	}
	slices.Sort(errors)
	b.ReportMetric(timing.GetQuantile(errors, 0.5).Seconds()*1000, "p50-error-ms")
	b.ReportMetric(timing.GetQuantile(errors, 0.99).Seconds()*1000, "p99-error-ms")
}
