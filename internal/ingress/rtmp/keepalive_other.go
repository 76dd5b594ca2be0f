//go:build !linux

package rtmp

import (
	"net"
	"time"
)

// readAcknowledgementAge returns 0, because only Linux reports the age.
func readAcknowledgementAge(*net.TCPConn) time.Duration { return 0 }
