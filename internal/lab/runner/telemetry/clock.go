package telemetry

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

const (
	clockProbeInterval = 200 * time.Millisecond
	// probesPerWindow probes are intersected, which filters out their queueing delays.
	probesPerWindow = 50
	// A probe and its reply have the same size: the sender's time, and then the responder's.
	clockProbeBytes = 16
)

// ClockOffset is an interval that contains a host's clock minus the first host's.
type ClockOffset struct {
	Min time.Duration `json:"min_ns"`
	Max time.Duration `json:"max_ns"`
}

// ExtendInterval widens o to include other.
func (o *ClockOffset) ExtendInterval(other ClockOffset) {
	o.Min, o.Max = min(o.Min, other.Min), max(o.Max, other.Max)
}

// ServeClock answers the probes of MeasureClockOffset on the UDP address until ctx ends.
func ServeClock(ctx context.Context, address string, readClock func() time.Time) error {
	socket, err := new(net.ListenConfig).ListenPacket(ctx, "udp", address)
	if err != nil {
		return fmt.Errorf("listen for clock probes: %w", err)
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	for probe := make([]byte, clockProbeBytes); ctx.Err() == nil; {
		if length, sender, err := socket.ReadFrom(probe); err == nil && length == clockProbeBytes {
			binary.BigEndian.PutUint64(probe[8:], uint64(readClock().UnixNano()))
			_, _ = socket.WriteTo(probe, sender) // The sender tolerates a lost reply.
		}
	}
	return nil
}

// MeasureClockOffset probes the ServeClock at address until ctx ends. The responder reads its clock
// between the sending of a probe and the arrival of the reply, which bounds the offset without an
// assumption about the path. The result covers 0 and every window in which a reply arrived.
func MeasureClockOffset(ctx context.Context, address string, readClock func() time.Time) (ClockOffset, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return ClockOffset{}, fmt.Errorf("open the socket for clock probes: %w", err)
	}
	defer socket.Close()
	var covered ClockOffset
	for ctx.Err() == nil {
		var window *ClockOffset
		for probeCount := 0; probeCount < probesPerWindow && timing.SleepFor(ctx, clockProbeInterval); probeCount++ {
			if offset, err := probeClock(socket, readClock); err == nil && window == nil {
				window = &offset
			} else if err == nil {
				window.Min, window.Max = max(window.Min, offset.Min), min(window.Max, offset.Max)
			}
		}
		if window != nil { // Drift within the window can invert the interval.
			covered.ExtendInterval(ClockOffset{Min: min(window.Min, window.Max), Max: max(window.Min, window.Max)})
		}
	}
	return covered, nil
}

// probeClock discards delayed replies to earlier probes.
func probeClock(socket net.Conn, readClock func() time.Time) (ClockOffset, error) {
	probe := make([]byte, clockProbeBytes)
	binary.BigEndian.PutUint64(probe, uint64(readClock().UnixNano()))
	if _, err := socket.Write(probe); err != nil {
		return ClockOffset{}, err
	}
	if err := socket.SetReadDeadline(time.Now().Add(clockProbeInterval)); err != nil {
		return ClockOffset{}, err
	}
	expectedSentAt := binary.BigEndian.Uint64(probe)
	for {
		if _, err := socket.Read(probe); err != nil {
			return ClockOffset{}, err
		}
		if sentAt, answeredAt := binary.BigEndian.Uint64(probe), binary.BigEndian.Uint64(probe[8:]); sentAt == expectedSentAt {
			return ClockOffset{Min: time.Duration(sentAt - answeredAt), Max: time.Duration(readClock().UnixNano() - int64(answeredAt))}, nil
		}
	}
}
