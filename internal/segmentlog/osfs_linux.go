package segmentlog

import (
	"os"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which omits the timestamps. Other systems use the Sync of os.File.
func (f osFile) Sync() error {
	return os.NewSyscallError("fdatasync", unix.Fdatasync(int(f.Fd())))
}
