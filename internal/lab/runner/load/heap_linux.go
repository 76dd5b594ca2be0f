package load

import "golang.org/x/sys/unix"

// requestHugePages requires that region is page-aligned. A failure only costs CPU time.
func requestHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }
