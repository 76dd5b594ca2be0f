//go:build !linux

package subprocess

import "syscall"

// newProcessAttributes sets no parent-death signal, which only Linux has.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
