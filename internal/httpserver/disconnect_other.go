//go:build !linux

package httpserver

import (
	"context"
	"errors"
	"net"
)

type disconnectWatcher struct{}

func newDisconnectWatcher() (*disconnectWatcher, error) { return &disconnectWatcher{}, nil }

func (*disconnectWatcher) watchSocket(net.Conn, context.CancelFunc) (func(), error) {
	return nil, errors.ErrUnsupported
}

func (*disconnectWatcher) reportDisconnects(context.Context) {}

func isDisconnected(net.Conn) bool { return false }
