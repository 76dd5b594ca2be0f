//go:build !linux

package httpserver

import (
	"errors"
	"time"
)

func (tcpSender) readInputAge() (time.Duration, error) { return 0, errors.ErrUnsupported }

func (tcpSender) readDataAges() (inputAge, outputAge time.Duration) { return 0, 0 }
