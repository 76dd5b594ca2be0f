//go:build !linux

package httpserver

import (
	"context"
	"errors"
	"net"
)

type poller struct{}

func newPoller() (*poller, error) { return &poller{}, nil }

func (*poller) watchDisconnect(*connection) error  { return errors.ErrUnsupported }
func (*poller) watchInput(*connection, bool) error { return errors.ErrUnsupported }
func (*poller) removeConnection(*connection)       {}
func (*poller) reportEvents(context.Context)       {}

func isDisconnected(net.Conn) bool { return false }
