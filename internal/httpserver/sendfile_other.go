//go:build !linux

package httpserver

import "net"

type fileCache struct{}

func newFileCache() *fileCache { return nil }

func newPlainConn(socket net.Conn, _ *fileCache) net.Conn { return socket }
