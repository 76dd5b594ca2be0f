package segmentlog

import (
	"bufio"
	"errors"
	"io"
	"os"
)

const (
	// One vectored write has at most maxBufferCount buffers (IOV_MAX). From maxVectorBytes it would
	// allocate huge pages, which are slow on virtual machines (journal/background-cost.md).
	maxBufferCount   = 1024
	maxVectorBytes   = 2 << 20
	writeBufferBytes = 64 << 10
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
	if err := f.writeAndSync(buffers, offset); err != nil {
		return err
	}
	offset += int64(countBytes(buffers))
	if offset-f.evictedBytes >= 2*cachedTailBytes {
		f.evictedBytes = offset - cachedTailBytes
		f.evictPages(f.evictedBytes)
	}
	return nil
}

func (f *osFile) writeAndSync(buffers [][]byte, offset int64) error {
	if f.ring != nil && len(buffers) <= maxBufferCount && countBytes(buffers) < maxVectorBytes {
		if err := f.ring.writeAndSync(int(f.Fd()), buffers, offset); !errors.Is(err, io.ErrShortWrite) {
			return err
		}
	}
	writer := bufio.NewWriterSize(io.NewOffsetWriter(f, offset), min(countBytes(buffers), writeBufferBytes))
	for _, buffer := range buffers {
		_, _ = writer.Write(buffer) // A bufio.Writer keeps its first error, and Flush returns it.
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	return f.Sync()
}

func (f *osFile) EvictPages() { f.evictPages(0) } // A length of 0 extends to the end of the file.

func countBytes(buffers [][]byte) (byteCount int) {
	for _, buffer := range buffers {
		byteCount += len(buffer)
	}
	return byteCount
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
