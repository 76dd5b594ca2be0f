package segmentlog

import "io"

// FS is the file system below a Log. Its methods and those of its files are safe for concurrent use, unless stated.
type FS interface {
	// CreateDirectory durably creates path and its parents. An existing directory is not an error.
	CreateDirectory(path string) error
	// LockDirectory takes an exclusive lock that ends with Close or with the process. It returns
	// ErrLocked if the lock is held.
	LockDirectory(path string) (io.Closer, error)
	// ListFiles returns the base names of the files in directory, in ascending order.
	ListFiles(directory string) ([]string, error)
	// SyncDirectory makes the creations and removals in path durable.
	SyncDirectory(path string) error
	// CreateFile creates path for reading and writing. It fails if path exists.
	CreateFile(path string) (File, error)
	// OpenFile opens an existing file.
	OpenFile(path string) (File, error)
	RemoveFile(path string) error
}

// File is an open file of an FS.
type File interface {
	io.ReaderAt
	io.Closer
	// WriteDurably writes buffers from offset, and then has the effect of Sync. It needs at least one buffer,
	// and must not run concurrently with itself or Close, nor be called again after an error.
	WriteDurably(buffers [][]byte, offset int64) error
	// Sync makes the content and the size durable. After an error, the content written since the
	// last successful Sync is undefined, even if a later Sync succeeds.
	Sync() error
	// EvictPages asks the system to read the file from the disk again.
	EvictPages()
	Truncate(size int64) error
	GetSize() (int64, error)
}
