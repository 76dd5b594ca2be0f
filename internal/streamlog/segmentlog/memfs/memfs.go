// Package memfs is an in-memory segmentlog.FS that simulates power loss and disk errors.
package memfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

// Operation names a call that a fault can fail.
type Operation string

// Operations that are passed to the fault function.
const (
	OperationCreate        Operation = "create"
	OperationOpen          Operation = "open"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationSync          Operation = "sync"
	OperationTruncate      Operation = "truncate"
	OperationRemove        Operation = "remove"
	OperationSyncDirectory Operation = "sync_directory"
)

// ErrCrashed is the result of every operation after SimulatePowerLoss or SimulateRestart.
var ErrCrashed = errors.New("file system was used after a simulated crash")

// FS implements segmentlog.FS. Directories exist implicitly.
type FS struct {
	mu            sync.Mutex // Guards the fields below and all inodes.
	inodes        map[string]*inode
	durableInodes map[string]*inode // The directory entries as of the last SyncDirectory.
	locks         map[string]bool
	capacityBytes int64
	injectFault   func(operation Operation, path string) error
	crashed       bool
}

// New returns an empty FS of unlimited capacity.
func New() *FS {
	return &FS{
		inodes:        make(map[string]*inode),
		durableInodes: make(map[string]*inode),
		locks:         make(map[string]bool),
		capacityBytes: math.MaxInt64,
	}
}

// SetCapacity makes writes fail with ENOSPC once the files total capacityBytes.
func (f *FS) SetCapacity(capacityBytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.capacityBytes = capacityBytes
}

// SetFault installs a function that runs before each operation and fails it by returning an
// error. It runs without a lock, so it may block or call SimulatePowerLoss. nil removes it.
func (f *FS) SetFault(injectFault func(operation Operation, path string) error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.injectFault = injectFault
}

// GetUsedBytes returns the total size of the files.
func (f *FS) GetUsedBytes() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.sumFileSizes()
}

func (f *FS) sumFileSizes() (totalBytes int64) {
	for _, node := range f.inodes {
		totalBytes += int64(len(node.content))
	}
	return totalBytes
}

// FlipBit inverts one bit. bitIndex counts through all files in name order and wraps around.
// FlipBit does nothing if the files are empty.
func (f *FS) FlipBit(bitIndex int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	offset := bitIndex / 8 % max(f.sumFileSizes(), 1)
	for _, path := range slices.Sorted(maps.Keys(f.inodes)) {
		node := f.inodes[path]
		if offset < int64(len(node.content)) {
			node.flipBit(offset, byte(1)<<(bitIndex%8))
			return
		}
		offset -= int64(len(node.content))
	}
}

// SimulatePowerLoss simulates a power loss: f fails from now on, and the result holds what was durable.
// random selects which unsynced sectors and directory changes survive too; nil drops them all.
func (f *FS) SimulatePowerLoss(random *rand.Rand) *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.crashed = true
	return f.cloneDisk(random)
}

// CloneDurable returns the durable state and leaves f running. A later start from the result
// simulates a rolled-back disk.
func (f *FS) CloneDurable() *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.cloneDisk(nil)
}

func (f *FS) cloneDisk(random *rand.Rand) *FS {
	clone := New()
	clone.capacityBytes = f.capacityBytes
	allInodes := maps.Clone(f.durableInodes)
	maps.Copy(allInodes, f.inodes)
	for _, path := range slices.Sorted(maps.Keys(allInodes)) {
		node := f.durableInodes[path]
		if random != nil && random.IntN(2) == 0 {
			node = f.inodes[path]
		}
		if node != nil {
			clone.inodes[path] = node.cloneAfterPowerLoss(random)
		}
	}
	clone.durableInodes = maps.Clone(clone.inodes)
	return clone
}

// SimulateRestart simulates a killed process: f fails from now on, and the result has no locks and the
// same content, of which the unsynced part is still unsynced.
func (f *FS) SimulateRestart() *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.crashed = true
	restarted := New()
	restarted.inodes = f.inodes
	restarted.durableInodes = f.durableInodes
	restarted.capacityBytes = f.capacityBytes
	f.inodes, f.durableInodes = nil, nil
	return restarted
}

// runOperation calls apply with the lock held and with the injected error, if any.
func (f *FS) runOperation(operation Operation, path string, apply func(fault error) error) error {
	f.mu.Lock()
	injectFault := f.injectFault
	f.mu.Unlock()
	var fault error
	if injectFault != nil {
		fault = injectFault(operation, path)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	err := ErrCrashed
	if !f.crashed {
		err = apply(fault)
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

// runAtomicOperation is runOperation for an operation that has no effect if it fails.
func (f *FS) runAtomicOperation(operation Operation, path string, apply func() error) error {
	return f.runOperation(operation, path, func(fault error) error {
		if fault != nil {
			return fault
		}
		return apply()
	})
}

// CreateDirectory implements segmentlog.FS.
func (f *FS) CreateDirectory(string) error { return nil }

type directoryLock struct {
	fs   *FS
	path string
}

func (l directoryLock) Close() error {
	l.fs.mu.Lock()
	defer l.fs.mu.Unlock()
	delete(l.fs.locks, l.path)
	return nil
}

// LockDirectory implements segmentlog.FS.
func (f *FS) LockDirectory(path string) (io.Closer, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.locks[path] {
		return nil, segmentlog.ErrLocked
	}
	f.locks[path] = true
	return directoryLock{f, path}, nil
}

func isInDirectory(path, directory string) bool {
	return filepath.Dir(path) == filepath.Clean(directory)
}

// ListFiles implements segmentlog.FS.
func (f *FS) ListFiles(directory string) (names []string, err error) {
	err = f.runAtomicOperation(OperationOpen, directory, func() error {
		for path := range f.inodes {
			if isInDirectory(path, directory) {
				names = append(names, filepath.Base(path))
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

// SyncDirectory implements segmentlog.FS.
func (f *FS) SyncDirectory(directory string) error {
	return f.runAtomicOperation(OperationSyncDirectory, directory, func() error {
		maps.DeleteFunc(f.durableInodes, func(path string, _ *inode) bool { return isInDirectory(path, directory) })
		for path, node := range f.inodes {
			if isInDirectory(path, directory) {
				f.durableInodes[path] = node
			}
		}
		return nil
	})
}

// CreateFile implements segmentlog.FS.
func (f *FS) CreateFile(path string) (segmentlog.File, error) {
	created := &file{fs: f, path: path, node: &inode{}}
	return created, f.runAtomicOperation(OperationCreate, path, func() error {
		if f.inodes[path] != nil {
			return fs.ErrExist
		}
		f.inodes[path] = created.node
		return nil
	})
}

// OpenFile implements segmentlog.FS.
func (f *FS) OpenFile(path string) (segmentlog.File, error) {
	opened := &file{fs: f, path: path}
	err := f.runAtomicOperation(OperationOpen, path, func() error {
		opened.node = f.inodes[path]
		if opened.node == nil {
			return fs.ErrNotExist
		}
		return nil
	})
	return opened, err
}

// RemoveFile implements segmentlog.FS.
func (f *FS) RemoveFile(path string) error {
	return f.runAtomicOperation(OperationRemove, path, func() error {
		if f.inodes[path] == nil {
			return fs.ErrNotExist
		}
		delete(f.inodes, path)
		return nil
	})
}
