package srt

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/ingress"
)

const (
	// socketBufferBytes holds 80 ms of 500 streams. The kernel caps it at net.core.rmem_max.
	socketBufferBytes = 32 << 20
	// maxSocketCount bounds the sockets of the port, each of which has one reader.
	maxSocketCount = 16
)

// Encryption is the policy for callers' passphrases.
type Encryption struct {
	// Passphrases are those that an encrypting caller may use.
	Passphrases [][]byte
	IsRequired  bool
}

// Listener is the UDP port of all SRT connections. The kernel assigns each caller to one of its sockets.
type Listener struct {
	sockets    []*net.UDPConn
	encryption Encryption
}

// Listen opens address, with one socket for each processor. Serve closes them. The first socket binds the address
// exclusively and shares it only afterwards, so that Listen fails if another process has the port.
func Listen(ctx context.Context, address string, encryption Encryption) (*Listener, error) {
	listener := &Listener{encryption: encryption}
	var config net.ListenConfig
	for range min(runtime.NumCPU(), maxSocketCount) {
		opened, err := config.ListenPacket(ctx, "udp", address)
		if err != nil {
			listener.closeSockets()
			return nil, err
		}
		socket := opened.(*net.UDPConn)
		listener.sockets, address = append(listener.sockets, socket), socket.LocalAddr().String()
		raw, err := socket.SyscallConn()
		if config.Control = sharePort; err != nil || sharePort("", "", raw) != nil {
			listener.closeSockets()
			return nil, fmt.Errorf("the UDP socket of %s does not accept SO_REUSEPORT", address)
		}
		_ = socket.SetReadBuffer(socketBufferBytes) // Retransmissions cover a smaller buffer.
		// Only the call for the socket's address family succeeds.
		if ipv6.NewPacketConn(socket).SetControlMessage(ipv6.FlagDst, true) != nil {
			_ = ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true)
		}
	}
	return listener, nil
}

func sharePort(_, _ string, connection syscall.RawConn) (optionErr error) {
	err := connection.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	})
	return errors.Join(err, optionErr)
}

func (l *Listener) closeSockets() {
	for _, socket := range l.sockets {
		socket.Close()
	}
}

// Addr returns the local address.
func (l *Listener) Addr() net.Addr { return l.sockets[0].LocalAddr() }

// Serve publishes the callers' streams until ctx ends. It then waits for their last segments.
func (l *Listener) Serve(ctx context.Context, service *ingress.Service) error {
	const protocol = "srt"
	service.RegisterProtocol(protocol)
	return l.serveConnections(ctx, func(ctx context.Context, accepted ingress.Connection) {
		service.ServeConnection(ctx, protocol, accepted)
	})
}

func (l *Listener) serveConnections(ctx context.Context, serve func(context.Context, ingress.Connection)) error {
	defer l.closeSockets() // The connections need them for their shutdown packets.
	var connections sync.WaitGroup
	defer connections.Wait()
	group, ctx := errgroup.WithContext(ctx)
	for _, socket := range l.sockets {
		context.AfterFunc(ctx, func() { _ = socket.SetReadDeadline(time.Now()) }) // It fails only for a closed socket.
		callers, err := newDispatcher(l.encryption, func(accepted *connection) { connections.Go(func() { serve(ctx, accepted) }) })
		group.Go(func() error {
			if err == nil {
				err = readDatagrams(socket, callers)
			}
			if errors.Is(err, os.ErrDeadlineExceeded) { // Only the end of ctx sets a deadline.
				return nil
			}
			return fmt.Errorf("receive SRT: %w", err)
		})
	}
	return group.Wait()
}

func readDatagrams(socket *net.UDPConn, callers *dispatcher) error {
	buffer, control := make([]byte, maxDatagramBytes), ipv6.NewControlMessage(ipv6.FlagDst)
	for {
		size, controlSize, _, remote, err := socket.ReadMsgUDPAddrPort(buffer, control)
		if err != nil {
			return err
		}
		if callers.deliverDatagram(buffer[:size], remote) {
			continue
		}
		source := buildSourceMessage(control[:controlSize])
		// A malformed handshake gets no answer, whether it causes an error or a panic.
		_ = ingress.RecoverPanic(func() error {
			return callers.answerHandshake(buffer[:size], remote, func(datagram []byte) {
				// macOS accepts no IPv4 source on a socket of both families. SRT repeats a lost datagram.
				if _, _, err := socket.WriteMsgUDPAddrPort(datagram, source, remote); err != nil {
					_, _ = socket.WriteToUDPAddrPort(datagram, remote)
				}
			})
		})
	}
}

// buildSourceMessage returns the control message with which a host of several addresses answers from the destination in received.
func buildSourceMessage(received []byte) []byte {
	var version4 ipv4.ControlMessage
	var version6 ipv6.ControlMessage
	if version6.Parse(received) == nil && version6.Dst != nil {
		if version4.Dst = version6.Dst.To4(); version4.Dst == nil {
			return (&ipv6.ControlMessage{Src: version6.Dst}).Marshal()
		}
	} else if version4.Parse(received) != nil {
		return nil
	}
	return (&ipv4.ControlMessage{Src: version4.Dst}).Marshal()
}
