//go:build !linux

package httpserver

import "net"

type pipeCache struct{}

func newPipeCache() *pipeCache { return nil }

func newPlainConn(socket net.Conn, _ *pipeCache) net.Conn { return socket }
