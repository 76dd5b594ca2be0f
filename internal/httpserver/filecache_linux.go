package httpserver

import (
	"os"
	"sync"
	"time"
)

// journal/plain-write-path.md explains these values.
const (
	// minSendCount is the send of a body at which it gets a memory file.
	minSendCount = 12
	// fileLifetime covers the live deliveries of one segment.
	fileLifetime = 3 * time.Second
	// maxEntryCount bounds the bodies that are counted.
	maxEntryCount = 8192
	// maxFileBytes also bounds the descriptors, to 128.
	maxFileBytes = 128 * hugePageSize
)

// fileKey identifies a body by its memory, which the key keeps from being reused.
type fileKey struct {
	first *byte
	size  int
}

type cachedFile struct {
	sendCount      int
	referenceCount int      // The senders, and 1 until the entry expires.
	isCharged      bool     // The entry counts against maxFileBytes.
	file           *os.File // nil until it is complete, or if it could not be created.
}

// fileCache holds copies of popular bodies in memory files. The kernel can refer to their pages
// for as long as a socket needs them, which it could not safely do with the Go heap.
type fileCache struct {
	mu        sync.Mutex // Guards the fields below and every entry.
	entries   map[fileKey]*cachedFile
	fileBytes int
}

func newFileCache() *fileCache { return &fileCache{entries: make(map[fileKey]*cachedFile)} }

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
	fileSize := computeFileSize(key.size)
	if entry.sendCount++; entry.sendCount == minSendCount && c.fileBytes+fileSize <= maxFileBytes {
		entry.isCharged = true
		c.fileBytes += fileSize
		c.mu.Unlock()
		created, _ := createMemoryFile(body) // Without a file the body is sent from the heap.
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
		c.fileBytes -= computeFileSize(size)
	}
	c.mu.Unlock()
	if isUnused && entry.file != nil {
		entry.file.Close()
	}
}
