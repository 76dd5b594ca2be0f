//go:build !linux

package etcdserver

import "net"

func setPeerTimeout(net.Addr) error { return nil }
