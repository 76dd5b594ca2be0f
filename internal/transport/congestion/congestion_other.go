//go:build !linux

package congestion

import (
	"net"
	"syscall"
)

// SetAlgorithm does nothing, because the setting applies only to Linux.
func SetAlgorithm(syscall.Conn, string) error { return nil }

// SetAlgorithmIfDistant does nothing, as SetAlgorithm does.
func SetAlgorithmIfDistant(net.Conn, string) *EstimateGuard { return nil }

func (*EstimateGuard) restartIfCollapsed(uintptr) {}

// CheckAlgorithm returns nil, as SetAlgorithm does.
func CheckAlgorithm(string) error { return nil }

// ShortenTailLossRecovery does nothing, as SetAlgorithm does.
func ShortenTailLossRecovery(syscall.Conn) {}

// LimitUnsentBytes does nothing, as SetAlgorithm does.
func LimitUnsentBytes(syscall.Conn, int) {}
