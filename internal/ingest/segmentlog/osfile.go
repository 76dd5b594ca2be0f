package segmentlog

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// maxBufferCount is IOV_MAX.
	maxBufferCount = 1024
	// cachedTailBytes at the end of a file stay in the page cache, so an append never has to read.
	cachedTailBytes = 2 << 20
)

// osFile is a File of the operating system.
type osFile struct {
	*os.File
	ring         *ring // Nil if writes are blocking calls.
	evictedBytes int64
}

func openOSFile(path string, isNew bool) (File, error) {
	flags := os.O_RDWR
	if isNew {
		flags |= os.O_CREATE | os.O_EXCL
	}
	opened, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	file := &osFile{File: opened}
	if isNew {
		file.ring = openRing()
	}
	return file, nil
}

// WriteDurably also evicts the file from the page cache. The window is rarely read, and would otherwise
// fill the free memory (journal/ingest-throughput.md).
func (f *osFile) WriteDurably(buffers [][]byte, offset int64) error {
	for len(buffers) > 0 {
		byteCount, err := f.writeAndSync(buffers[:min(len(buffers), maxBufferCount)], offset)
		if err != nil {
			return err
		}
		remaining := skipBytes(buffers, byteCount)
		if byteCount == 0 && len(remaining) == len(buffers) {
			return io.ErrShortWrite
		}
		buffers, offset = remaining, offset+int64(byteCount)
	}
	if offset-f.evictedBytes >= 2*cachedTailBytes {
		f.evictedBytes = offset - cachedTailBytes
		f.evictPages(f.evictedBytes)
	}
	return nil
}

// writeAndSync may write only a prefix of buffers. If it writes all, the whole file is durable.
func (f *osFile) writeAndSync(buffers [][]byte, offset int64) (byteCount int, err error) {
	if f.ring != nil {
		return f.ring.writeAndSync(int(f.Fd()), buffers, offset)
	}
	if byteCount, err = unix.Pwritev(int(f.Fd()), buffers, offset); err != nil {
		return 0, os.NewSyscallError("pwritev", err)
	}
	return byteCount, f.Sync()
}

// skipBytes removes the first byteCount bytes of buffers, and the empty buffers that follow them.
func skipBytes(buffers [][]byte, byteCount int) [][]byte {
	for ; len(buffers) > 0 && len(buffers[0]) <= byteCount; buffers = buffers[1:] {
		byteCount -= len(buffers[0])
	}
	if byteCount > 0 {
		buffers[0] = buffers[0][byteCount:]
	}
	return buffers
}

func (f *osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Close() error {
	if f.ring != nil {
		f.ring.Close()
		f.ring = nil
	}
	return f.File.Close()
}
