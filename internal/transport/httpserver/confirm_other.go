//go:build !linux

package httpserver

import (
	"errors"
	"time"
)

func (tcpSender) readInputAge() (time.Duration, error) { return 0, errors.ErrUnsupported }
