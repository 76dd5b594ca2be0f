package linksim

import "time"

// batchedSocket is the socket of a client that sends no bodies, and whose reads may be delayed.
type batchedSocket interface {
	// IsBatched selects Options.BatchInterval for the next write.
	IsBatched() bool
	// TakeHoldTime returns, once, for how long the last read was delayed after its data had arrived.
	TakeHoldTime() time.Duration
	WriteWithoutBlocking(data []byte) (length int)
}

// writeAfterHold writes data at once if the last read was held for at least the time that data needs to
// arrive. The peer gets it no earlier than from a client that reads promptly, and it needs no queue and no timer.
func (c *conn) writeAfterHold(data []byte) (length int) {
	if c.batchedSocket == nil || len(data) == 0 || len(data) > packetBytes {
		return 0
	}
	holdTime := c.batchedSocket.TakeHoldTime()
	c.emulator.mu.Lock()
	path, isIdle := c.emulator.getPath(c.route), len(c.sender.chunks) == 0 && !c.sender.isEndQueued
	c.emulator.mu.Unlock()
	if sendTime, _ := path.ComputeTransfer(int64(len(data)), packetBytes); !isIdle || holdTime+earlyTolerance < sendTime+path.RoundTrip/2 {
		return 0
	}
	length = c.batchedSocket.WriteWithoutBlocking(data)
	c.emulator.mu.Lock()
	defer c.emulator.mu.Unlock()
	c.emulator.countWrite(c.classifyWrite(data), length)
	return length
}
