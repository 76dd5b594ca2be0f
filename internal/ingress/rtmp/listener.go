// Package rtmp receives RTMP, RTMPS and Enhanced RTMP from encoders.
//
// gortmplib provides the handshake, AMF0 and the message writer. Chunks and media tags are read here, because that
// library's reader bounds no memory and rejects input that real encoders send (journal/ingress-protocols.md).
package rtmp

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/ingress"
	"bitlark.example/bitlark/internal/timing"
)

// acceptRetryDelay follows an error such as the exhaustion of file descriptors.
const acceptRetryDelay = 50 * time.Millisecond

// Serve publishes the connections of listener until ctx ends, and then waits for their last segments.
// tlsConfig is nil for plain RTMP.
func Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config, service *ingress.Service) error {
	protocol := "rtmp"
	if tlsConfig != nil {
		protocol, listener = "rtmps", tls.NewListener(listener, tlsConfig)
	}
	service.RegisterProtocol(protocol)
	context.AfterFunc(ctx, func() { listener.Close() })
	var connections sync.WaitGroup
	defer connections.Wait()
	for ctx.Err() == nil {
		switch socket, err := listener.Accept(); {
		case err == nil:
			connections.Go(func() { service.ServeConnection(ctx, protocol, newConnection(socket)) })
		case errors.Is(err, net.ErrClosed) && ctx.Err() == nil:
			return err
		default:
			timing.SleepFor(ctx, acceptRetryDelay)
		}
	}
	return nil
}
