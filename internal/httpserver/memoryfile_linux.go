package httpserver

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

func computeFileSize(bodySize int) int {
	return (bodySize + hugePageSize - 1) / hugePageSize * hugePageSize
}

// createMemoryFile returns a file of huge pages that starts with body. With small pages, sendfile
// spends on page references what it saves on copying (journal/plain-write-path.md).
func createMemoryFile(body []byte) (*os.File, error) {
	descriptor, err := unix.MemfdCreate("segment", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create memory file: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "segment")
	if err = allocateHugePages(file, computeFileSize(len(body))); err == nil {
		_, err = file.Write(body)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("fill memory file with %d bytes on huge pages: %w", len(body), err)
	}
	return file, nil
}

// allocateHugePages needs Linux 6.1. MADV_COLLAPSE works whatever the system's default for huge
// pages is, but only on an aligned mapping in which each huge page has some content.
func allocateHugePages(file *os.File, size int) error {
	for end := hugePageSize; end <= size; end += hugePageSize {
		if _, err := file.WriteAt([]byte{0}, int64(end-1)); err != nil {
			return err
		}
	}
	reserved, err := unix.Mmap(-1, 0, size+hugePageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return err
	}
	defer unix.Munmap(reserved) //nolint:errcheck // It fails only for a range that is not mapped.
	aligned := reserved[-uintptr(unsafe.Pointer(&reserved[0]))%hugePageSize:][:size]
	_, err = unix.MmapPtr(int(file.Fd()), 0, unsafe.Pointer(&aligned[0]), uintptr(size), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED)
	if err != nil {
		return err
	}
	return unix.Madvise(aligned, unix.MADV_COLLAPSE)
}
