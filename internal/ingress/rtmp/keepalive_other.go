//go:build !linux

package rtmp

import "time"

// readAcknowledgementAge returns 0, because only Linux reports the age.
func readAcknowledgementAge(tcpSocket) time.Duration { return 0 }
