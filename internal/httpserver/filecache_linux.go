package httpserver

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// journal/plain-write-path.md explains these values.
const (
	// minSendCount is the send of a body at which it gets a memory file.
	minSendCount = 12
	// fileLifetime covers the live deliveries of one segment.
	fileLifetime = 3 * time.Second
	// maxEntryCount bounds the bodies that are counted; the other two bound the files.
	maxEntryCount = 8192
	maxFileCount  = 256
	maxFileBytes  = 256 << 20
)

// fileKey identifies a body by its memory, which the key keeps from being reused.
type fileKey struct {
	first *byte
	size  int
}

type cachedFile struct {
	sendCount      int
	referenceCount int      // The senders, and 1 until the entry expires.
	isCharged      bool     // The entry counts against maxFileCount and maxFileBytes.
	file           *os.File // nil until it is complete, or if it could not be created.
}

// fileCache holds copies of popular bodies in memory files. The kernel can refer to their pages
// for as long as a socket needs them, which it could not safely do with the Go heap.
type fileCache struct {
	mu        sync.Mutex // Guards the fields below and every entry.
	entries   map[fileKey]*cachedFile
	fileCount int
	fileBytes int
}

// acquireFile counts one send of body. It returns a file with the same bytes, or nil. The caller
// calls release after the send.
func (c *fileCache) acquireFile(body []byte) (file *os.File, release func()) {
	key := fileKey{&body[0], len(body)}
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.entries[key]
	if entry == nil {
		if len(c.entries) >= maxEntryCount {
			return nil, func() {}
		}
		entry = &cachedFile{referenceCount: 1}
		c.entries[key] = entry
		time.AfterFunc(fileLifetime, func() { c.expireEntry(key, entry) })
	}
	entry.referenceCount++
	if entry.sendCount++; entry.sendCount == minSendCount && c.fileCount < maxFileCount && c.fileBytes+key.size <= maxFileBytes {
		entry.isCharged = true
		c.fileCount++
		c.fileBytes += key.size
		c.mu.Unlock()
		created := createMemoryFile(body)
		c.mu.Lock()
		entry.file = created
	}
	return entry.file, func() { c.releaseEntry(key.size, entry) }
}

func (c *fileCache) expireEntry(key fileKey, entry *cachedFile) {
	c.mu.Lock()
	delete(c.entries, key)
	c.mu.Unlock()
	c.releaseEntry(key.size, entry)
}

func (c *fileCache) releaseEntry(size int, entry *cachedFile) {
	c.mu.Lock()
	entry.referenceCount--
	isUnused := entry.referenceCount == 0 && entry.isCharged
	if isUnused {
		c.fileCount--
		c.fileBytes -= size
	}
	c.mu.Unlock()
	if isUnused && entry.file != nil {
		entry.file.Close()
	}
}

// createMemoryFile returns nil if the process is out of descriptors or memory. The body is then
// sent from the heap.
func createMemoryFile(body []byte) *os.File {
	descriptor, err := unix.MemfdCreate("segment", unix.MFD_CLOEXEC)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(descriptor), "segment")
	if _, err := file.Write(body); err != nil {
		file.Close()
		return nil
	}
	return file
}
