package host

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// raiseNiceValue sets each thread, because Linux has no nice value for a process. A new thread inherits
// that of its creator, so it repeats until no thread has started meanwhile.
func raiseNiceValue(increment int) error {
	encoded, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0) // The system call returns 20 minus the nice value.
	if err != nil {
		return fmt.Errorf("read the nice value: %w", err)
	}
	niceValue, isSet := min(20-encoded+increment, maxNiceValue), map[int]bool{}
	for setCount := -1; setCount < len(isSet); {
		setCount = len(isSet)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // The kernel lists only numbers.
			if err := syscall.Setpriority(syscall.PRIO_PROCESS, threadID, niceValue); err != nil && !errors.Is(err, syscall.ESRCH) {
				return fmt.Errorf("set the nice value of thread %d to %d: %w", threadID, niceValue, err)
			}
			isSet[threadID] = true
		}
	}
	return nil
}
