package linksim

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// Each side starts a connection with a preamble: preambleMagic, the index of its Kind, its region
// as a uint16 and its rate as a uint64. The acceptor's preamble takes the role of the SYN-ACK.
const (
	preambleMagic = "\xb7LNK"
	preambleBytes = len(preambleMagic) + 1 + 2 + 8
)

func listKinds() []Kind {
	return []Kind{KindServer, KindDirectory, KindMetadata, KindClient, KindController}
}

func writePreamble(socket net.Conn, self Endpoint) error {
	kindIndex := slices.Index(listKinds(), self.Kind)
	if kindIndex < 0 {
		return fmt.Errorf("endpoint kind %q is not one of %v", self.Kind, listKinds())
	}
	preamble := append(make([]byte, 0, preambleBytes), preambleMagic...)
	preamble = append(preamble, byte(kindIndex))
	preamble = binary.BigEndian.AppendUint16(preamble, uint16(self.Region))
	preamble = binary.BigEndian.AppendUint64(preamble, uint64(self.RateBps))
	_, err := socket.Write(preamble)
	return err
}

func (e *Emulator) readPreamble(socket net.Conn) (Endpoint, error) {
	var preamble [preambleBytes]byte
	if _, err := io.ReadFull(socket, preamble[:]); err != nil {
		return Endpoint{}, err
	}
	magic, fields := preamble[:len(preambleMagic)], preamble[len(preambleMagic):]
	if string(magic) != preambleMagic || int(fields[0]) >= len(listKinds()) {
		return Endpoint{}, fmt.Errorf("peer sent %q, expected a link emulator preamble", preamble)
	}
	remote := Endpoint{
		Kind:    listKinds()[fields[0]],
		Region:  int(binary.BigEndian.Uint16(fields[1:])),
		RateBps: int64(binary.BigEndian.Uint64(fields[3:])),
	}
	return remote, e.validateEndpoint(remote)
}

// Dial connects Options.Self to an emulated listener at address.
func (e *Emulator) Dial(ctx context.Context, address string) (net.Conn, error) {
	return e.DialAs(ctx, e.options.Self, address)
}

// DialAs connects local to an emulated listener at address. It takes one round trip, and hangs
// while either end is partitioned from the other or the listener's process is paused.
func (e *Emulator) DialAs(ctx context.Context, local Endpoint, address string) (net.Conn, error) {
	if err := e.validateEndpoint(local); err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	startedAt := time.Now()
	socket, err := e.options.DialSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	stopInterrupt := context.AfterFunc(ctx, func() { socket.Close() })
	route, err := e.performHandshake(ctx, socket, local, startedAt)
	if !stopInterrupt() {
		err = ctx.Err()
	}
	if err != nil {
		socket.Close()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: socket.RemoteAddr(), Err: err}
	}
	return e.newConn(socket, route, ""), nil
}

func (e *Emulator) performHandshake(ctx context.Context, socket net.Conn, local Endpoint, startedAt time.Time) (route, error) {
	if err := writePreamble(socket, local); err != nil {
		return route{}, err
	}
	remote, err := e.readPreamble(socket)
	route := route{local: local, remote: remote}
	if err != nil || local.Kind == KindController {
		return route, err
	}
	if !e.waitForHandshakePath(ctx.Done(), route) {
		return route, ctx.Err()
	}
	e.mu.Lock()
	roundTrip := e.getPath(route).RoundTrip
	e.mu.Unlock()
	timing.SleepFor(ctx, roundTrip-earlyTolerance-time.Since(startedAt))
	return route, ctx.Err()
}
