package subprocess

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// These functions take a process ID, because the nodes of `bitlark dev` are children of that command and not of a test.

// SignalProcess sends signal to the process pid. It refuses an ID that kill(2) would take for a process group.
func SignalProcess(pid int, signal syscall.Signal) error {
	if pid <= 0 {
		return fmt.Errorf("process ID is %d, expected that of a started process", pid)
	}
	return syscall.Kill(pid, signal)
}

// IsRunning reports whether the process pid exists. That includes a paused one.
func IsRunning(pid int) bool { return SignalProcess(pid, 0) == nil }

// CheckStopped fails if /proc shows a thread of process pid that is not stopped.
func CheckStopped(pid int) error {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range paths {
		if stat, err := os.ReadFile(path); err == nil && !bytes.Contains(stat, []byte(") T ")) {
			return fmt.Errorf("%s = %.40q, expected state T", path, stat)
		}
	}
	return err
}
