package delivery

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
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

// pacingTransport delays each read of a response body until rateBps has covered the previous read. It records the latest
// api.HeaderTransfer, and supports one request at a time.
type pacingTransport struct {
	http.RoundTripper
	rateBps    int64
	nextReadAt time.Time
	report     api.TransferReport
}

func (t *pacingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.report = api.ParseTransferReport(request.Header.Get(api.HeaderTransfer))
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = &pacedBody{ReadCloser: response.Body, transport: t}
	}
	return response, err
}

type pacedBody struct {
	io.ReadCloser
	transport *pacingTransport
	hasRead   bool
}

// Read first returns the bytes that were buffered with the headers, and then fills buffer, as an http.Transport on a fast link does.
func (b *pacedBody) Read(buffer []byte) (int, error) {
	const bufferedBytes = 3000
	if !b.hasRead {
		b.hasRead, buffer = true, buffer[:min(len(buffer), bufferedBytes)]
	}
	time.Sleep(time.Until(b.transport.nextReadAt))
	length, err := io.ReadFull(b.ReadCloser, buffer)
	b.transport.nextReadAt = time.Now().Add(timing.ComputeTransferTime(length, b.transport.rateBps))
	return length, err
}

func TestGoViewerMeasuresATransportThatWaitsBeforeEachRead(t *testing.T) {
	for _, percent := range []int64{70, 95, 150} {
		runScenarioWithCapacity(t, 1000*shapedBitrateBps, func(t *testing.T, f *fixture) {
			link := f.startNetwork().newTransport(1, func() int64 { return 1000 * shapedBitrateBps })
			defer link.CloseIdleConnections()
			transport := &pacingTransport{RoundTripper: link, rateBps: shapedBitrateBps * percent / 100}
			viewer, err := client.NewViewer(client.ViewerOptions{DirectoryURLs: []string{"http://a"}, Stream: shapedStream, Transport: transport})
			if err != nil {
				t.Fatal(err)
			}
			for range 2 {
				f.saveShapedSegment()
				if _, err := viewer.ReceiveSegment(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			expected := timing.ComputeTransferTime(shapedSegmentSize, transport.rateBps)
			if actual := transport.report.Time; (actual - expected).Abs() > timeouts.PathAllowance {
				t.Errorf("reported transfer time at %d%% of the bitrate = %v, expected %v within %v", percent, actual, expected, timeouts.PathAllowance)
			}
			if err := viewer.Close(t.Context()); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Second) // The link finishes its last packets.
		})
	}
}
