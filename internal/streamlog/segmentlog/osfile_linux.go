package segmentlog

import (
	"os"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which omits the timestamps. Other systems use the Sync of os.File.
func (f *osFile) Sync() error { return os.NewSyscallError("fdatasync", unix.Fdatasync(int(f.Fd()))) }

// evictPages is only advice, so it ignores errors. It may run during Close.
func (f *osFile) evictPages(byteCount int64) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.Fadvise(int(descriptor), 0, byteCount, unix.FADV_DONTNEED) })
	}
}
