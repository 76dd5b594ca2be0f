//go:build !linux

package host

import "syscall"

func raiseNiceValue(increment int) error {
	niceValue, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	return syscall.Setpriority(syscall.PRIO_PROCESS, 0, min(niceValue+increment, maxNiceValue))
}
