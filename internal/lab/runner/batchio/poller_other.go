//go:build !linux

package batchio

import (
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// Poller needs Linux.
type Poller struct{}

// StartPoller always fails.
func StartPoller(time.Duration) (*Poller, error) {
	return nil, errors.New("the load generator needs Linux")
}

// Close does nothing.
func (*Poller) Close() {}

func (*Poller) adoptSocket(*net.TCPConn, *atomic.Bool) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}
