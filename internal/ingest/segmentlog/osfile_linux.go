package segmentlog

import (
	"os"

	"golang.org/x/sys/unix"
)

// cachedTailBytes at the end of a file stay in the page cache, so an append never has to read.
const cachedTailBytes = 2 << 20

// Sync uses fdatasync, which omits the timestamps. Other systems use the Sync of os.File.
//
// It then evicts the file from the page cache. The window is rarely read, and would otherwise fill
// the free memory (journal/ingest-throughput.md).
func (f osFile) Sync() error {
	descriptor := int(f.Fd())
	if err := unix.Fdatasync(descriptor); err != nil {
		return os.NewSyscallError("fdatasync", err)
	}
	if size, err := f.GetSize(); err == nil && size > cachedTailBytes {
		_ = unix.Fadvise(descriptor, 0, size-cachedTailBytes, unix.FADV_DONTNEED) // It is only advice.
	}
	return nil
}
