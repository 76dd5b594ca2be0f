package httpserver

import (
	"net/http"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// A client that half-closes after its request sends the same FIN as one that has given up. Only the latter answers data with
// a reset. So the FIN of a GET makes the server send the first byte of the response early, and the reset ends the context.

// finReaction is what a FIN does to a connection.
type finReaction uint8

const (
	// finIgnored leaves the FIN to the next read, or to the reset that a response causes.
	finIgnored finReaction = iota
	finCancels
	finSendsPrefix
)

type finState struct {
	// isWatched is true if the poller reports a FIN and a reset. It is set before the first request.
	isWatched bool

	// mu guards the fields below and connection.sentPrefixSize, and orders the early prefix with the response.
	mu         sync.Mutex
	reaction   finReaction
	hasArrived bool
}

// setFINReaction applies reaction at once if the FIN has arrived, and reports that.
func (c *connection) setFINReaction(reaction finReaction) (hasArrived bool) {
	fin := &c.events.fin
	fin.mu.Lock()
	defer fin.mu.Unlock()
	fin.reaction = reaction
	c.reactToFIN()
	return fin.hasArrived
}

// handleFIN never blocks.
func (c *connection) handleFIN() {
	go func() {
		fin := &c.events.fin
		fin.mu.Lock()
		fin.hasArrived = true
		c.reactToFIN()
		fin.mu.Unlock()
		c.signalEvents(eventFIN)
	}()
}

// reactToFIN requires finState.mu.
func (c *connection) reactToFIN() {
	switch fin := &c.events.fin; {
	case !fin.hasArrived:
	case fin.reaction == finCancels:
		c.cancelConnection()
	case fin.reaction == finSendsPrefix && c.sentPrefixSize == 0:
		_ = c.SetWriteDeadline(time.Now().Add(writeTimeout)) // A closed socket fails the write.
		if c.sendPrefixByte() != nil {
			c.cancelConnection()
		}
	}
}

func isHalfCloseAllowed(request *http.Request) bool {
	return request.Method == http.MethodGet && request.ContentLength == 0
}

// beginRequest precedes the handler. If the FIN is already there, as after a pause of this process, it waits for the
// client's reaction to the prefix, so that a request which was given up has no effect.
func (c *connection) beginRequest(request *http.Request) {
	if !c.hasServedRequest && isDisconnected(c.socket) { // The poller may not have run since the accept.
		c.events.fin.mu.Lock()
		c.events.fin.hasArrived = true
		c.events.fin.mu.Unlock()
	}
	if !isHalfCloseAllowed(request) {
		c.setFINReaction(finCancels)
		return
	}
	if !c.setFINReaction(finSendsPrefix) || c.bodyWatch.sender == nil {
		return
	}
	for delay := time.Millisecond; c.ctx.Err() == nil; delay *= 2 {
		_, pendingBytes, _, err := c.bodyWatch.sender.ReadSendProgress()
		if err != nil || isReset(c.socket) || pendingBytes > 0 && delay > 2*timeouts.PathAllowance {
			c.cancelConnection()
		} else if pendingBytes == 0 {
			return
		}
		timing.SleepFor(c.ctx, delay)
	}
}

// renewFINReaction follows an interim response, which the client may read before it gives up.
func (c *connection) renewFINReaction() {
	fin := &c.events.fin
	fin.mu.Lock()
	defer fin.mu.Unlock()
	if fin.reaction == finIgnored {
		fin.reaction = finSendsPrefix
	}
}
