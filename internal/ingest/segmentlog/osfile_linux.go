package segmentlog

import (
	"os"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which omits the timestamps. Other systems use the Sync of os.File.
func (f *osFile) Sync() error { return os.NewSyscallError("fdatasync", unix.Fdatasync(int(f.Fd()))) }

func (f *osFile) evictPages(byteCount int64) {
	_ = unix.Fadvise(int(f.Fd()), 0, byteCount, unix.FADV_DONTNEED) // It is only advice.
}
