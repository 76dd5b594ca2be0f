//go:build !linux

package httpserver

import "net"

func newPlainListener(listener net.Listener) net.Listener { return listener }
