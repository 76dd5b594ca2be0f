package delivery

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// throttlingTransport delays each read of a response body by the time that its bytes take at rateBps.
type throttlingTransport struct {
	http.RoundTripper
	rateBps      int64
	maxReadBytes int
}

func (t throttlingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = throttledBody{response.Body, t, request}
	}
	return response, err
}

type throttledBody struct {
	io.ReadCloser
	transport throttlingTransport
	request   *http.Request
}

// Read fills buffer, as a socket does whose receive buffer has the whole body.
func (b throttledBody) Read(buffer []byte) (int, error) {
	length, err := io.ReadFull(b.ReadCloser, buffer[:min(len(buffer), b.transport.maxReadBytes)])
	if ctx := b.request.Context(); !timing.SleepFor(ctx, timing.ComputeTransferTime(length, b.transport.rateBps)) {
		return 0, ctx.Err()
	}
	return length, err
}

func (f *fixture) getShapedSegmentAge(number uint64) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.streams[shapedStream].segments[number-1].SavedAt)
}

func TestGoViewerWithASlowTransportGetsNoLateSegment(t *testing.T) {
	const watchTime = 3 * time.Minute
	for _, percent := range []int64{70, 90, 95, 98} {
		for _, maxReadBytes := range []int{4096, 65536, shapedSegmentSize * 3 / 4, shapedSegmentSize} {
			t.Run(fmt.Sprint(percent, " percent of the bitrate, reads of ", maxReadBytes), func(t *testing.T) {
				runScenarioWithCapacity(t, 1000*shapedBitrateBps, func(t *testing.T, f *fixture) {
					ctx, cancel := context.WithTimeout(t.Context(), watchTime)
					defer cancel()
					f.saveShapedSegment()
					go func() {
						for timing.SleepFor(ctx, segmentDuration) {
							f.saveShapedSegment()
						}
					}()
					link := f.startNetwork().newTransport(1, func() int64 { return 1000 * shapedBitrateBps })
					defer link.CloseIdleConnections()
					viewer, err := client.NewViewer(client.ViewerOptions{
						DirectoryURLs: []string{"http://a"}, Stream: shapedStream,
						Transport: throttlingTransport{link, shapedBitrateBps * percent / 100, maxReadBytes},
					})
					if err != nil {
						t.Fatal(err)
					}
					var maxAge time.Duration
					deliveryCount := 0
					for delivery, err := viewer.ReceiveSegment(ctx); err == nil; delivery, err = viewer.ReceiveSegment(ctx) {
						maxAge, deliveryCount = max(maxAge, f.getShapedSegmentAge(delivery.Number)), deliveryCount+1
					}
					// An abandoned body wastes link time, which lowers the count.
					if minCount := int(watchTime/segmentDuration)*int(percent)/100 - 2; maxAge > timeouts.BodyDeadline || deliveryCount < minCount {
						t.Errorf("%d deliveries at an age of up to %v, expected at least %d within %v", deliveryCount, maxAge, minCount, timeouts.BodyDeadline)
					}
					if err := viewer.Close(t.Context()); err != nil {
						t.Error(err)
					}
					time.Sleep(time.Second) // The link finishes its last packets.
				})
			})
		}
	}
}
