package httpserver

import (
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// maxKernelTick is the lowest resolution of the kernel's TCP times. An age that is reduced by it is never too high.
const maxKernelTick = 10 * time.Millisecond

// GetRequestStart returns when the kernel has established the connection of request, or GetRequestEnd if that has
// served an earlier request. It keeps the order and the times of a client's connections, also across a pause of this process.
func GetRequestStart(request *http.Request) time.Time {
	if c := getConnection(request.Context()); c != nil && !c.isReused {
		return c.establishedAt
	}
	return GetRequestEnd(request)
}

// GetRequestEnd returns when the kernel has received the latest bytes on the connection of request.
func GetRequestEnd(request *http.Request) time.Time {
	var inputAge time.Duration
	if c := getConnection(request.Context()); c != nil {
		inputAge, _ = c.readDataAges()
	}
	return time.Now().Add(-inputAge)
}

// readEstablishmentTime returns a time after previous, which is that of the connection that was accepted before c.
// The kernel counts the age of the output from the TCP handshake, so c must not have sent anything.
func (c *connection) readEstablishmentTime(previous time.Time) time.Time {
	_, outputAge := c.readDataAges()
	return timing.GetLater(time.Now().Add(-outputAge), previous.Add(time.Nanosecond))
}

// readDataAges returns the least times since the kernel has received and sent data, or zeros if it does not report them.
func (c *connection) readDataAges() (inputAge, outputAge time.Duration) {
	if socket, isTCP := c.bodyWatch.sender.(tcpSender); isTCP {
		inputAge, outputAge = socket.readDataAges()
	}
	return max(inputAge-maxKernelTick, 0), max(outputAge-maxKernelTick, 0)
}
