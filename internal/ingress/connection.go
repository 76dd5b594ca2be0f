package ingress

import (
	"errors"
	"fmt"
	"net"
	"runtime/debug"
	"strings"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media/elementary"
)

// The causes of Connection.Reject, and of the end of a broadcast.
var (
	ErrUnauthorized = errors.New("stream key is not valid")
	ErrStreamBusy   = errors.New("another encoder is publishing this stream")
	ErrOverloaded   = errors.New("ingress is at its limit")
	ErrUnavailable  = errors.New("cluster does not save the stream")
)

var (
	errTimeout   = errors.New("encoder has timed out")
	errShutdown  = errors.New("ingress is stopping")
	errInternal  = errors.New("internal error")
	errRateLimit = errors.New("encoder exceeds a limit of the cluster")
)

// Connection is one encoder's connection. Only Close and IsResponsive are called concurrently with other methods.
type Connection interface {
	RemoteAddr() net.Addr
	// ReadStreamKey runs the handshake up to the encoder's STREAM.KEY.
	ReadStreamKey() (string, error)
	// Reject tells the encoder why it may not publish.
	Reject(cause error)
	// ReceiveMedia completes the handshake and fills sink. It returns nil only after a clean stop.
	ReceiveMedia(sink Sink) error
	// Close interrupts the other methods. It may be called several times.
	Close() error
	// IsResponsive reports whether the encoder has recently sent any packet, which a running one does even without media.
	IsResponsive() bool
}

// Sink receives the content of a Connection.
type Sink interface {
	elementary.TrackSink
	// DeclareBitrate passes the sum of the bitrates in the encoder's metadata.
	DeclareBitrate(bitrateBps int64)
}

// parseStreamKey splits STREAM.KEY. Its error does not quote text, which may be a key.
func parseStreamKey(text string) (stream, key string, err error) {
	stream, key, _ = strings.Cut(strings.TrimSpace(text), ".")
	if stream, err = api.ParseStreamName(stream); err != nil || key == "" || len(key) > maxKeyLength {
		return "", "", fmt.Errorf("%w: expected the stream's name, a dot and its key", ErrUnauthorized)
	}
	return stream, key, nil
}

// RecoverPanic returns the result of run, or an error with the stack if run panics.
func RecoverPanic(run func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: panic: %v\n%s", errInternal, value, debug.Stack())
		}
	}()
	return run()
}
