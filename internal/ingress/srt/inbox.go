package srt

import (
	"encoding/binary"
	"iter"
	"sync"
)

// maxInboxBytes holds 3 s of 10 Mbit/s.
const maxInboxBytes = 4 << 20

// inbox passes datagrams from a socket's reader to one connection. The zero value drops all of them.
type inbox struct {
	mu     sync.Mutex // Guards isOpen and queued.
	isOpen bool
	queued []byte // Each datagram follows its 16-bit size.
	// taken belongs to the connection's goroutine.
	taken []byte
}

// addDatagram drops datagram if the inbox is full. The caller repeats it, or the loss is marked.
func (b *inbox) addDatagram(datagram []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isOpen && len(b.queued) < maxInboxBytes {
		b.queued = appendRecord(b.queued, datagram)
	}
}

// takeDatagrams opens the inbox and returns its datagrams, which are valid until the next call.
func (b *inbox) takeDatagrams() iter.Seq[[]byte] {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.isOpen, b.queued, b.taken = true, b.taken[:0], b.queued
	return splitRecords(b.taken)
}

// appendRecord appends the 16-bit size of record, and record.
func appendRecord(records, record []byte) []byte {
	return append(binary.BigEndian.AppendUint16(records, uint16(len(record))), record...)
}

func splitRecords(records []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := records; len(rest) > 0; {
			end := 2 + int(binary.BigEndian.Uint16(rest))
			if !yield(rest[2:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}
