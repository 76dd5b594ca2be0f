//go:build !linux

package httpserver

import "errors"

func readSendProgress(tcpSocket) (sendProgress, error) {
	return sendProgress{}, errors.ErrUnsupported
}
