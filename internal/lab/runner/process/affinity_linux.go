package process

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// moveToOwnCores lets every thread of pid run on the caller's cores. The kernel needs CPU time to free the memory and the
// sockets of a killed process, which a lost machine does not take from the others.
func moveToOwnCores(pid int) {
	var cores unix.CPUSet
	if unix.SchedGetaffinity(0, &cores) != nil {
		return
	}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // It is empty if the process has exited.
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.SchedSetaffinity(id, &cores) // It fails only if the thread has exited.
		}
	}
}
