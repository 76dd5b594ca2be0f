package linksim

import "slices"

// flushArrivals writes the arrived chunks to the socket. Only the holder of s.isFlushing calls
// it, without Emulator.mu. Unless mayBlock is set, a write that would block continues in a
// goroutine, so that one stalled receiver delays no other.
func (s *sender) flushArrivals(mayBlock bool) {
	emulator := s.conn.emulator
	emulator.mu.Lock()
	for s.arrivedCount > 0 {
		data, chunkCount := s.joinArrivals()
		isEnd, isFailed := data == nil, s.err != nil
		isClosed := s.conn.isClosed.Load()
		s.isEndWritten = isEnd
		emulator.mu.Unlock()

		var err error
		length := len(data)
		switch {
		case isEnd:
			s.conn.endSocket(isClosed)
		case isFailed: // The chunks are discarded.
		case mayBlock:
			_, err = s.conn.socket.Write(data)
		default:
			length = s.conn.writeWithoutBlocking(data)
		}

		emulator.mu.Lock()
		if err != nil {
			s.err = err
		}
		if length > 0 && !isFailed {
			emulator.countWrite(s.conn.classifyWrite(data), length)
		}
		s.removeArrivals(chunkCount, data[length:])
		s.sendAcknowledgement(length)
		if length < len(data) {
			emulator.mu.Unlock()
			go s.flushArrivals(true)
			return
		}
	}
	s.isFlushing = false
	emulator.mu.Unlock()
}

// joinArrivals returns the data of the leading arrived chunks, for one system call.
func (s *sender) joinArrivals() (data []byte, chunkCount int) {
	const maxJoinedBytes = 64 << 10
	data, chunkCount = s.chunks[0].data, 1
	for _, chunk := range s.chunks[1:s.arrivedCount] {
		if chunk.data == nil || len(data)+len(chunk.data) > maxJoinedBytes {
			break
		}
		data = append(data, chunk.data...)
		chunkCount++
	}
	return data, chunkCount
}

// removeArrivals removes chunkCount chunks, but keeps the last for unwritten if that has bytes.
func (s *sender) removeArrivals(chunkCount int, unwritten []byte) {
	if len(unwritten) > 0 {
		chunkCount--
		s.chunks[chunkCount].data = unwritten
	}
	for _, chunk := range s.chunks[:chunkCount] {
		s.bufferedCharge -= chunk.charge
		if len(unwritten) == 0 { // Otherwise unwritten may lie in the first chunk's buffer.
			s.conn.emulator.buffers.releaseBuffer(chunk.data)
		}
	}
	if chunkCount*2 >= len(s.chunks) {
		s.chunks = slices.Delete(s.chunks, 0, chunkCount) // Reuses the array.
	} else {
		clear(s.chunks[:chunkCount])
		s.chunks = s.chunks[chunkCount:]
	}
	s.arrivedCount -= chunkCount
	s.sentCount -= chunkCount
	if s.hasBlockedWriter {
		s.hasBlockedWriter = false
		s.conn.writeGate.wakeWaiters()
	}
}

// writeWithoutBlocking returns how many bytes the socket accepted at once. It leaves errors to
// the blocking write that follows a short count.
func (c *conn) writeWithoutBlocking(data []byte) (length int) {
	if c.batchedSocket != nil {
		return c.batchedSocket.WriteWithoutBlocking(data)
	}
	if c.rawSocket == nil { // An in-memory connection.
		return 0
	}
	return c.rawSocket.WriteAvailable(data)
}

// endSocket sends the end of the stream. Errors mean that the receiver has already gone.
func (c *conn) endSocket(isClosed bool) {
	if halfCloser, canHalfClose := c.socket.(interface{ CloseWrite() error }); canHalfClose && !isClosed {
		_ = halfCloser.CloseWrite()
		return
	}
	_ = c.socket.Close()
}
