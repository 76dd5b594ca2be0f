package host

import (
	"golang.org/x/sys/unix"
)

// maxReservedDescriptorCount limits the table to 8 MiB of kernel memory.
const maxReservedDescriptorCount = 1 << 20

// GrowDescriptorTable sizes the process's table of file descriptors for its limit of open files. Linux otherwise doubles the
// table on demand, and blocks every accept and open for an RCU grace period of 20 to 30 ms each time, which is when
// viewers arrive fastest (journal/raid-at-the-floor.md). After an error, the table grows on demand.
func GrowDescriptorTable() {
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) != nil {
		return
	}
	if highest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(files.Cur, maxReservedDescriptorCount))-1); err == nil {
		unix.Close(highest)
	}
}
