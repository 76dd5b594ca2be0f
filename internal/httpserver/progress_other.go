//go:build !linux

package httpserver

import "errors"

func readSendProgress(tcpSocket) (acknowledgedBytes uint64, hasBacklog bool, err error) {
	return 0, false, errors.ErrUnsupported
}
