package linksim

import (
	"net"
	"slices"
	"time"
)

// acknowledgement is on its way back from the receiver.
type acknowledgement struct {
	byteCount int
	arriveAt  time.Duration
}

// sendProgress counts the real bytes of a sender, as the kernel's TCP_INFO does.
type sendProgress struct {
	acknowledgedBytes uint64
	pendingBytes      int
	// busyTime covers the completed periods with pendingBytes. The current one began at busySince.
	busyTime, busySince time.Duration
	acknowledgements    []acknowledgement
}

func (p *sendProgress) recordWrite(now time.Duration, byteCount int) {
	p.receiveAcknowledgements(now)
	if p.pendingBytes == 0 {
		p.busySince = now
	}
	p.pendingBytes += byteCount
}

func (p *sendProgress) receiveAcknowledgements(now time.Duration) {
	count := 0
	for ; count < len(p.acknowledgements) && p.acknowledgements[count].arriveAt <= now; count++ {
		received := p.acknowledgements[count]
		p.acknowledgedBytes += uint64(received.byteCount)
		if p.pendingBytes -= received.byteCount; p.pendingBytes == 0 {
			p.busyTime += received.arriveAt - p.busySince
		}
	}
	p.acknowledgements = slices.Delete(p.acknowledgements, 0, count)
}

// sendAcknowledgement records that byteCount bytes have reached the receiver.
func (s *sender) sendAcknowledgement(byteCount int) {
	if emulator := s.conn.emulator; byteCount > 0 {
		arriveAt := emulator.readClock() + emulator.getPath(s.conn.route).RoundTrip/2
		s.progress.acknowledgements = append(s.progress.acknowledgements, acknowledgement{byteCount, arriveAt})
	}
}

// ReadSendProgress returns the real bytes that the receiver has and has not acknowledged, and the
// total time during which some were unacknowledged.
func (c *conn) ReadSendProgress() (acknowledgedBytes uint64, pendingBytes int, busyTime time.Duration, err error) {
	if c.isClosed.Load() {
		return 0, 0, 0, c.newError("getsockopt", net.ErrClosed)
	}
	c.emulator.mu.Lock()
	defer c.emulator.mu.Unlock()
	now, progress := c.emulator.readClock(), &c.sender.progress
	progress.receiveAcknowledgements(now)
	if busyTime = progress.busyTime; progress.pendingBytes > 0 {
		busyTime += now - progress.busySince
	}
	return progress.acknowledgedBytes, progress.pendingBytes, busyTime, nil
}

// ResetConnection closes the connection and discards its unsent bytes. The receiver gets those in
// flight, and then ECONNRESET.
func (c *conn) ResetConnection() {
	// Errors mean that the connection is already closed.
	if c.rawSocket != nil {
		_ = c.rawSocket.SetLinger(0)
	}
	now := c.emulator.lockAndAdvance()
	c.sender.discardUnsent(now)
	c.sender.enqueueEnd(now)
	c.emulator.deliverAndUnlock(now)
	_ = c.Close()
}

// discardUnsent removes the chunks that are not completely transmitted, and frees the link.
func (s *sender) discardUnsent(now time.Duration) {
	if s.sentCount == len(s.chunks) {
		return
	}
	for _, chunk := range s.chunks[s.sentCount:] {
		s.bufferedCharge -= chunk.charge
	}
	s.chunks, s.sentCharge, s.isEndQueued = slices.Delete(s.chunks, s.sentCount, len(s.chunks)), 0, false
	if s.conn.emulator.link.cancelTransmission(now, s) {
		s.setSending(false)
	}
}
