// Package srt receives MPEG-TS from encoders that call over SRT.
package srt

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"syscall"

	gosrt "github.com/datarhei/gosrt"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/ingress"
)

const (
	// socketBufferBytes holds 80 ms of 500 streams. The kernel caps it at net.core.rmem_max.
	socketBufferBytes = 32 << 20
	// maxSocketCount bounds the sockets of the port. gosrt reads all datagrams of a socket in one goroutine.
	maxSocketCount = 16
)

// Encryption is the policy for callers' passphrases.
type Encryption struct {
	// Passphrases are those that an encrypting caller may use.
	Passphrases [][]byte
	IsRequired  bool
}

// Listener is the UDP port of all SRT connections. The kernel assigns each caller to one of its sockets.
type Listener struct{ sockets []*socket }

type socket struct {
	gosrt.Listener
	encryption Encryption
	shutdowns  *shutdownDelay
}

// Listen opens address until ctx ends, with one socket for each processor.
func Listen(ctx context.Context, address string, encryption Encryption) (*Listener, error) {
	listener := new(Listener)
	for range min(runtime.NumCPU(), maxSocketCount) {
		settings := gosrt.DefaultConfig()
		shutdowns := &shutdownDelay{Logger: gosrt.NewLogger(nil)}
		settings.UDPReceiveBufferSize, settings.Logger, settings.ListenerControl = socketBufferBytes, shutdowns, sharePort
		settings.PeerIdleTimeout = maxLatency + 2*shutdownMargin // It must not interrupt a postponed shutdown.
		opened, err := gosrt.Listen("srt", address, settings)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, opened.Close)
		listener.sockets = append(listener.sockets, &socket{opened, encryption, shutdowns})
		host, _, _ := net.SplitHostPort(address) // gosrt has parsed both addresses.
		_, port, _ := net.SplitHostPort(opened.Addr().String())
		address = net.JoinHostPort(host, port)
	}
	return listener, nil
}

func sharePort(_, _ string, connection syscall.RawConn) (optionErr error) {
	err := connection.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	})
	return errors.Join(err, optionErr)
}

// Addr returns the local address.
func (l *Listener) Addr() net.Addr { return l.sockets[0].Addr() }

// Serve publishes the callers' streams until ctx, which must be that of Listen, ends. It then waits for their last segments.
func (l *Listener) Serve(ctx context.Context, service *ingress.Service) error {
	const protocol = "srt"
	service.RegisterProtocol(protocol)
	group, ctx := errgroup.WithContext(ctx)
	for _, accepting := range l.sockets {
		context.AfterFunc(ctx, accepting.Close)
		group.Go(func() error {
			for ctx.Err() == nil {
				if request, err := accepting.Accept2(); err == nil {
					group.Go(func() error {
						service.ServeConnection(ctx, protocol, newConnection(request, accepting))
						return nil
					})
				} else if ctx.Err() == nil {
					return fmt.Errorf("accept SRT connection: %w", err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
