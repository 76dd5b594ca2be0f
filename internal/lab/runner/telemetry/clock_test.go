package telemetry

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestClockOffsetContainsTheTrueOffset(t *testing.T) {
	const trueOffset = time.Minute
	socket, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := socket.LocalAddr().String()
	socket.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 6*clockProbeInterval)
	defer cancel()
	var responder errgroup.Group
	responder.Go(func() error { return ServeClock(ctx, address, time.Now) })
	offset, err := MeasureClockOffset(ctx, address, func() time.Time { return time.Now().Add(trueOffset) })
	if err != nil || offset.Min != 0 || offset.Max < trueOffset || offset.Max > trueOffset+clockProbeInterval {
		t.Errorf("offset = %+v, %v, expected 0 to just above %v", offset, err, trueOffset)
	}
	if err := responder.Wait(); err != nil {
		t.Error(err)
	}
}
