// Package tlsbatch sends many TLS records with one system call, where crypto/tls makes one for each.
package tlsbatch

import (
	"net"
	"sync"
)

const (
	// MaxRecordSize is the payload limit of one TLS record.
	MaxRecordSize = 16 << 10
	// BatchSize is the plaintext that one system call sends. The records fit four offloaded packets of
	// 64 KiB, and one more record would need a fifth (journal/tls-write-path.md).
	BatchSize = 15 * MaxRecordSize
	// batchCapacity adds room for record headers and authentication tags.
	batchCapacity = BatchSize + BatchSize/64
)

// batchBuffers has *[]byte. A Socket holds one only during WriteBatches.
var batchBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, batchCapacity)) }}

// Socket is the ciphertext side of a tls.Conn.
type Socket struct {
	net.Conn

	// mu is held during writes: it orders a batch with the alerts and key updates that
	// crypto/tls sends from a concurrent Read.
	mu    sync.Mutex
	batch []byte // nil outside a batch.
}

func (s *Socket) Write(record []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.batch == nil {
		return s.Conn.Write(record)
	}
	s.batch = append(s.batch, record...)
	return len(record), nil
}

// WriteBatches passes plaintext, which is not empty, to encrypt, which writes records to s. It adds prefix to the first batch
// and suffix to the last. It needs a completed handshake, and is not safe for concurrent use. It closes s after a failed write.
func (s *Socket) WriteBatches(prefix, plaintext, suffix []byte, encrypt func([]byte) (int, error)) (int, error) {
	buffer := batchBuffers.Get().(*[]byte)
	defer batchBuffers.Put(buffer)
	for offset := 0; offset < len(plaintext); offset += BatchSize {
		s.beginBatch((*buffer)[:0])
		pieces := [...][]byte{prefix, plaintext[offset:min(offset+BatchSize, len(plaintext))], nil}
		if prefix = nil; offset+BatchSize >= len(plaintext) {
			pieces[2] = suffix
		}
		var encryptErr error
		for _, piece := range pieces {
			if len(piece) > 0 && encryptErr == nil {
				_, encryptErr = encrypt(piece)
			}
		}
		if err := s.flushBatch(); err != nil {
			_ = s.Close() // Records are lost, so the connection cannot continue.
			return offset, err
		}
		if encryptErr != nil {
			return offset, encryptErr
		}
	}
	return len(plaintext), nil
}

func (s *Socket) beginBatch(buffer []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batch = buffer
}

func (s *Socket) flushBatch() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.Conn.Write(s.batch)
	s.batch = nil
	return err
}
