//go:build !linux

package httpserver

import (
	"errors"
	"time"
)

func (tcpSender) ReadSendProgress() (acknowledgedBytes uint64, pendingBytes int, busyTime time.Duration, err error) {
	return 0, 0, 0, errors.ErrUnsupported
}
