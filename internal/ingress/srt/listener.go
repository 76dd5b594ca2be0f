// Package srt receives MPEG-TS from encoders that call over SRT.
package srt

import (
	"context"
	"fmt"
	"net"
	"sync"

	gosrt "github.com/datarhei/gosrt"

	"bitlark.example/bitlark/internal/ingress"
)

// socketBufferBytes holds 80 ms of 500 streams. The kernel caps it at net.core.rmem_max.
const socketBufferBytes = 32 << 20

// Encryption is the policy for callers' passphrases.
type Encryption struct {
	// Passphrases are those that an encrypting caller may use.
	Passphrases [][]byte
	IsRequired  bool
}

// Listener is the UDP socket of all SRT connections.
type Listener struct {
	socket     gosrt.Listener
	encryption Encryption
	shutdowns  *shutdownDelay
}

// Listen opens address until ctx ends.
func Listen(ctx context.Context, address string, encryption Encryption) (*Listener, error) {
	settings := gosrt.DefaultConfig()
	shutdowns := &shutdownDelay{Logger: gosrt.NewLogger(nil)}
	settings.UDPReceiveBufferSize, settings.Logger = socketBufferBytes, shutdowns
	settings.PeerIdleTimeout = maxLatency + 2*shutdownMargin // It must not interrupt a postponed shutdown.
	socket, err := gosrt.Listen("srt", address, settings)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, socket.Close)
	return &Listener{socket: socket, encryption: encryption, shutdowns: shutdowns}, nil
}

// Addr returns the local address.
func (l *Listener) Addr() net.Addr { return l.socket.Addr() }

// Serve publishes the callers' streams until ctx, which must be that of Listen, ends. It then waits for their last segments.
func (l *Listener) Serve(ctx context.Context, service *ingress.Service) error {
	const protocol = "srt"
	service.RegisterProtocol(protocol)
	var connections sync.WaitGroup
	defer connections.Wait()
	for ctx.Err() == nil {
		if request, err := l.socket.Accept2(); err == nil {
			connections.Go(func() { service.ServeConnection(ctx, protocol, newConnection(request, l)) })
		} else if ctx.Err() == nil {
			return fmt.Errorf("accept SRT connection: %w", err)
		}
	}
	return nil
}
