// Package httpserver runs the public HTTP server of a node.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	maxHeaderBytes = 16 << 10
	// readHeaderTimeout also covers the TLS handshake.
	readHeaderTimeout = 10 * time.Second
	// readTimeout and writeTimeout bound one request. A handler may set its own deadlines.
	readTimeout  = 60 * time.Second
	writeTimeout = 90 * time.Second
	idleTimeout  = 30 * time.Second
	// shutdownTimeout exceeds the hold time of a long poll.
	shutdownTimeout = 3 * time.Second
)

// Options configures Serve.
type Options struct {
	// TLSConfig is nil for plain HTTP.
	TLSConfig *tls.Config
	Logger    *slog.Logger
}

// Serve answers HTTP/1.1 requests on listener until ctx ends. It then closes listener, gives
// running requests shutdownTimeout to finish, closes their connections and returns nil.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, options Options) error {
	limiter, err := newConnectionLimiter(options.Logger)
	if err != nil {
		return err
	}
	server := &http.Server{
		ConnState: limiter.trackState,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			ctx = attachCorkable(ctx, connection)
			if encrypted, isTLS := connection.(*tlsConn); isTLS {
				connection = encrypted.transport.Conn
			}
			return context.WithValue(ctx, bodyWatchKey{}, newBodyWatch(connection))
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.Context().Value(bodyWatchKey{}).(*bodyWatch).finishBody()
			handler.ServeHTTP(writer, request)
		}),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
	}
	if options.TLSConfig != nil {
		listener = newTLSListener(listener, options.TLSConfig)
	} else {
		listener = newPlainListener(listener)
	}
	serveResult := make(chan error, 1)
	go func() { serveResult <- server.Serve(listener) }()
	select {
	case err := <-serveResult:
		_ = server.Close() // The listener has already failed with err.
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The owner of listener has closed it because ctx ended.
		}
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownCtx) != nil {
		_ = server.Close() // Shutdown has already closed the listener.
	}
	if err := <-serveResult; !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}
