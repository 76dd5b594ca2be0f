package memfs

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
)

// sectorBytes is the unit of a torn write. It is below a real sector, so that small records tear.
const sectorBytes = 32

type byteRange struct{ start, end int64 }

type inode struct {
	content        []byte // What reads return.
	durableContent []byte
	dirtyRanges    []byteRange
}

func resizeContent(content []byte, size int64) []byte {
	if size <= int64(len(content)) {
		return content[:size]
	}
	return append(content, make([]byte, size-int64(len(content)))...)
}

// copyRange copies the part of copied that lies inside both slices.
func copyRange(destination, source []byte, copied byteRange) {
	if end := min(copied.end, int64(len(destination)), int64(len(source))); copied.start < end {
		copy(destination[copied.start:end], source[copied.start:end])
	}
}

func (n *inode) flipBit(offset int64, mask byte) {
	n.content[offset] ^= mask
	if offset < int64(len(n.durableContent)) {
		n.durableContent[offset] ^= mask
	}
}

func (n *inode) cloneAfterPowerLoss(random *rand.Rand) *inode {
	content := bytes.Clone(n.durableContent)
	if random != nil {
		durableSize, size := int64(len(content)), int64(len(n.content))
		if random.IntN(2) == 0 && size > durableSize {
			size = durableSize + random.Int64N(size-durableSize)
		}
		content = resizeContent(content, size)
		lossProbability := []float64{0, 0.05, 0.5}[random.IntN(3)]
		for _, dirty := range n.dirtyRanges {
			for start := dirty.start; start < dirty.end; start += sectorBytes {
				if random.Float64() >= lossProbability {
					copyRange(content, n.content, byteRange{start, min(start+sectorBytes, dirty.end)})
				}
			}
		}
	}
	return &inode{content: content, durableContent: bytes.Clone(content)}
}

type file struct {
	fs     *FS
	path   string
	node   *inode
	closed bool // Guarded by fs.mu.
}

func (f *file) runOperation(operation Operation, apply func() error) error {
	return f.fs.runAtomicOperation(operation, f.path, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		return apply()
	})
}

func (f *file) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = f.runOperation(OperationRead, func() error {
		byteCount = copy(buffer, f.node.content[min(offset, int64(len(f.node.content))):])
		return nil
	})
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

// WriteDurably writes the prefix of buffers that fits the capacity. The write and the sync are separate operations.
func (f *file) WriteDurably(buffers [][]byte, offset int64) error {
	data := bytes.Join(buffers, nil)
	err := f.runOperation(OperationWrite, func() error {
		size := int64(len(f.node.content))
		freeBytes := max(f.fs.capacityBytes-f.fs.sumFileSizes(), 0)
		end := offset + int64(len(data))
		if end-size > freeBytes {
			end = max(size+freeBytes, offset)
		}
		f.node.content = resizeContent(f.node.content, max(size, end))
		byteCount := copy(f.node.content[offset:end], data)
		f.node.dirtyRanges = append(f.node.dirtyRanges, byteRange{offset, end})
		if byteCount < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	if err != nil {
		return err
	}
	return f.Sync()
}

// Sync behaves as Linux does on failure: the dirty bytes stay readable, and no later Sync writes them.
func (f *file) Sync() error {
	return f.fs.runOperation(OperationSync, f.path, func(fault error) error {
		if fault == nil {
			f.node.durableContent = resizeContent(f.node.durableContent, int64(len(f.node.content)))
			for _, dirty := range f.node.dirtyRanges {
				copyRange(f.node.durableContent, f.node.content, dirty)
			}
		}
		f.node.dirtyRanges = nil
		return fault
	})
}

// EvictPages does nothing: reads of an FS cannot leave wrong bytes in a cache.
func (f *file) EvictPages() {}

func (f *file) Truncate(size int64) error {
	return f.runOperation(OperationTruncate, func() error {
		f.node.content = resizeContent(f.node.content, size)
		return nil
	})
}

func (f *file) GetSize() (size int64, err error) {
	err = f.runOperation(OperationRead, func() error {
		size = int64(len(f.node.content))
		return nil
	})
	return size, err
}

func (f *file) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.closed = true
	return nil
}
