package rtmp

import (
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxHandshakeBytes bounds the input before authentication. Encoders send about 4 KiB.
	maxHandshakeBytes = 32 << 10
	// maxBytesPerSecond bounds the CPU time that one connection can use with input that yields no media.
	maxBytesPerSecond = 25 << 20
)

// meteredReader counts and limits the input of a connection.
type meteredReader struct {
	socket    io.Reader
	byteCount uint64
	// limiter is nil before authentication.
	limiter *rate.Limiter
}

func (r *meteredReader) allowMedia() {
	r.limiter = rate.NewLimiter(maxBytesPerSecond, maxBytesPerSecond)
}

func (r *meteredReader) Read(buffer []byte) (int, error) {
	if r.limiter == nil && r.byteCount > maxHandshakeBytes {
		return 0, fmt.Errorf("RTMP input has no publish command in its first %d bytes", maxHandshakeBytes)
	}
	size, err := r.socket.Read(buffer)
	if r.byteCount += uint64(size); r.limiter != nil {
		now := time.Now()
		time.Sleep(r.limiter.ReserveN(now, size).DelayFrom(now))
	}
	return size, err
}
