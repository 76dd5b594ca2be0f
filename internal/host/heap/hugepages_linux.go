package heap

import "golang.org/x/sys/unix"

// RequestHugePages requires that region is page-aligned. A failure only costs CPU time.
func RequestHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }
