package delivery

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestOnPartRunsOnlyDuringShortCallsOfReceiveSegment(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		transport := f.network.newTransport(1, func() int64 { return fastLinkBps })
		defer transport.CloseIdleConnections()
		var isReceiving atomic.Bool
		var passed []byte
		var earlyCallCount int
		viewer, err := client.NewViewer(client.ViewerOptions{
			DirectoryURLs: []string{"http://a"}, Stream: shapedStream, Transport: transport,
			OnPart: func(part client.PartialDelivery) {
				if !isReceiving.Load() {
					t.Errorf("OnPart got offset %d of segment %d between two calls", part.Offset, part.Number)
					return
				}
				if passed = append(passed[:part.Offset], part.Body...); len(passed) < shapedSegmentSize {
					earlyCallCount++
				}
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = viewer.Close(t.Context()) }() // The slot ends with the test.
		peertest.StartService(t, func(context.Context) error { f.saveParts(4 * partCount); return nil })
		for delivery := (client.Delivery{}); delivery.Number < 4; time.Sleep(310 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(t.Context(), 210*time.Millisecond)
			isReceiving.Store(true)
			delivery, err = viewer.ReceiveSegment(ctx)
			isReceiving.Store(false)
			if cancel(); err == nil && !bytes.Equal(passed, delivery.Body) {
				t.Fatalf("OnPart got %d bytes of segment %d, expected its %d", len(passed), delivery.Number, len(delivery.Body))
			}
		}
		if earlyCallCount < partCount {
			t.Errorf("OnPart had %d calls before the end of their segment, expected at least %d", earlyCallCount, partCount)
		}
	})
}
