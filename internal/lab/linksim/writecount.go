package linksim

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

// Classes of writes that do not depend on their connection.
const (
	// WritePreamble is the emulator's own first write on each connection.
	WritePreamble = "preamble"
	// WriteHandshake is a write that starts with a record of a TLS handshake.
	WriteHandshake = "handshake"
	// WriteHeartbeat is a frame of package peer without content.
	WriteHeartbeat = "heartbeat"
)

// WriteCount counts the writes to real sockets, and their real bytes.
type WriteCount struct{ Writes, Bytes int64 }

// writeClassifier finds the class of one connection: the protocol of package peer between two members, and otherwise the kind
// of the remote end, followed by the name that Options.ListenerNames gives to the connection's listener.
type writeClassifier struct {
	class atomic.Pointer[string] // Nil until the handshake of package peer is complete.
	mu    sync.Mutex             // Guards head.
	head  []byte
}

func (r route) isBetweenMembers() bool {
	isMember := func(kind Kind) bool { return kind == KindServer || kind == KindDirectory }
	return isMember(r.local.Kind) && isMember(r.remote.Kind)
}

// observeData takes the bytes of both directions. The first are the handshake, because the acceptor sends nothing before it.
func (w *writeClassifier) observeData(data []byte) {
	const prefixBytes = 3
	if w.class.Load() != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.head = append(w.head, data...); len(w.head) < prefixBytes || w.class.Load() != nil {
		return
	}
	if end := prefixBytes + int(binary.BigEndian.Uint16(w.head[1:])); len(w.head) >= end {
		fields := w.head[prefixBytes:end]
		protocol := "unknown"
		if bytes.Count(fields, []byte{0}) == 2 {
			protocol = string(fields[bytes.LastIndexByte(fields, 0)+1:])
		}
		w.class.Store(&protocol)
		w.head = nil
	}
}

func (c *conn) classifyWrite(data []byte) string {
	const changeCipherSpecRecord, handshakeRecord, emptyFrameBytes = 20, 22, 9
	class := c.classifier.class.Load()
	switch {
	case class == nil:
		return "unknown"
	case c.route.hasClient() && (data[0] == changeCipherSpecRecord || data[0] == handshakeRecord):
		return WriteHandshake
	case c.route.isBetweenMembers() && len(data) == emptyFrameBytes:
		return WriteHeartbeat
	}
	return *class
}

// countWrite requires e.mu.
func (e *Emulator) countWrite(class string, byteCount int) {
	count := e.writeCounts[class]
	if count == nil {
		count = new(WriteCount)
		e.writeCounts[class] = count
	}
	count.Writes++
	count.Bytes += int64(byteCount)
}

// ListWriteCounts returns all writes of this process so far, by class.
func (e *Emulator) ListWriteCounts() map[string]WriteCount {
	e.mu.Lock()
	defer e.mu.Unlock()
	counts := make(map[string]WriteCount, len(e.writeCounts))
	for class, count := range e.writeCounts {
		counts[class] = *count
	}
	return counts
}
