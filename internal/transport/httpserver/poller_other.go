//go:build !linux

package httpserver

import (
	"errors"
	"net"
)

type poller struct{}

func newPoller(*workerQueue) (*poller, error) { return &poller{}, nil }

func (*poller) watchDisconnect(*connection) error  { return errors.ErrUnsupported }
func (*poller) watchInput(*connection, bool) error { return errors.ErrUnsupported }
func (*poller) removeConnection(*connection)       {}
func (*poller) waitForEvents() bool                { return false }
func (*poller) Close()                             {}

func isDisconnected(net.Conn) bool { return false }
func isReset(net.Conn) bool        { return false }
