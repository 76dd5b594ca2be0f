//go:build !linux

package host

import "syscall"

// SetCongestionControl does nothing, because the setting applies only to Linux.
func SetCongestionControl(syscall.Conn, string) error { return nil }

// CheckCongestionControl returns nil, as SetCongestionControl does.
func CheckCongestionControl(string) error { return nil }
