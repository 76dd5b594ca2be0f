package httpserver

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// journal/plain-write-path.md explains these values.
const (
	// minSendCount is the send of a body at which it is copied to pipes.
	minSendCount = 12
	// entryLifetime covers the live deliveries of one segment.
	entryLifetime = 3 * time.Second
	// maxEntryCount bounds the bodies that are counted.
	maxEntryCount = 8192
	// maxCachedParts bounds the descriptors, and the memory to 256 MiB. Concurrent copies may exceed it.
	maxCachedParts = 128
)

// bodyKey identifies a body by its memory, which the key keeps from being reused.
type bodyKey struct {
	first *byte
	size  int
}

type cachedBody struct {
	sendCount      int
	referenceCount int        // The senders, and 1 until the entry expires.
	parts          []bodyPart // nil until they are complete, or if they could not be created.
}

// pipeCache holds copies of popular bodies in pipes. The kernel can refer to their pages
// for as long as a socket needs them, which it could not safely do with the Go heap.
type pipeCache struct {
	maxPartCount int

	mu        sync.Mutex // Guards the fields below and every entry.
	entries   map[bodyKey]*cachedBody
	partCount int
	idlePipes []scratchPipe // They are closed with the last part.
}

// newPipeCache takes at most a quarter of the files that the connections leave. The disk needs the others.
func newPipeCache() *pipeCache {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // After an error, no body is cached.
	return &pipeCache{maxPartCount: int(min(files.Cur/reservedFileDivisor/4, maxCachedParts)), entries: make(map[bodyKey]*cachedBody)}
}

// acquireParts counts one send of body. It returns parts with the same bytes, or nil. The caller
// calls release after the send.
func (c *pipeCache) acquireParts(body []byte) (parts []bodyPart, release func()) {
	key := bodyKey{&body[0], len(body)}
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.entries[key]
	if entry == nil {
		if len(c.entries) >= maxEntryCount {
			return nil, func() {}
		}
		entry = &cachedBody{referenceCount: 1}
		c.entries[key] = entry
		time.AfterFunc(entryLifetime, func() { c.expireEntry(key, entry) })
	}
	entry.referenceCount++
	if entry.sendCount++; entry.sendCount == minSendCount {
		maxPartCount := c.maxPartCount - c.partCount
		c.mu.Unlock()
		parts = copyToPipes(body, maxPartCount)
		c.mu.Lock()
		entry.parts = parts
		c.partCount += len(parts)
	}
	return entry.parts, func() { c.releaseEntry(entry) }
}

func (c *pipeCache) expireEntry(key bodyKey, entry *cachedBody) {
	c.mu.Lock()
	delete(c.entries, key)
	c.mu.Unlock()
	c.releaseEntry(entry)
}

func (c *pipeCache) releaseEntry(entry *cachedBody) {
	c.mu.Lock()
	if entry.referenceCount--; entry.referenceCount > 0 {
		c.mu.Unlock()
		return
	}
	var unusedPipes []scratchPipe
	if c.partCount -= len(entry.parts); c.partCount == 0 {
		unusedPipes, c.idlePipes = c.idlePipes, nil
	}
	c.mu.Unlock()
	closeParts(entry.parts)
	for _, unused := range unusedPipes {
		unused.Close()
	}
}

// sendPart sends the one of the acquired parts that has offset, from there. It returns neither bytes nor an errno if it lacks a pipe.
func (c *pipeCache) sendPart(socket int, parts []bodyPart, offset int) (int, unix.Errno) {
	scratch, err := c.takeScratchPipe()
	if err != nil {
		return 0, 0
	}
	index := slices.IndexFunc(parts, func(part bodyPart) bool { return offset < part.end })
	size, errno, isReusable := scratch.sendPart(socket, parts[index], offset)
	if !isReusable {
		scratch.Close()
		return size, errno
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idlePipes = append(c.idlePipes, scratch)
	return size, errno
}

func (c *pipeCache) takeScratchPipe() (scratchPipe, error) {
	c.mu.Lock()
	lastIndex := len(c.idlePipes) - 1
	if lastIndex < 0 {
		c.mu.Unlock()
		return openScratchPipe()
	}
	defer c.mu.Unlock()
	scratch := c.idlePipes[lastIndex]
	c.idlePipes = c.idlePipes[:lastIndex]
	return scratch, nil
}
