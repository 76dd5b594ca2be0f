package srt

import (
	"sync"
	"time"

	gosrt "github.com/datarhei/gosrt"
)

// shutdownMargin covers the library's delivery tick of 10 ms, and jitter.
const shutdownMargin = 150 * time.Millisecond

// shutdownDelay is a gosrt.Logger that postpones a caller's shutdown by its latency. gosrt holds each packet for that
// time and discards the held ones at a shutdown, which would lose the end of every broadcast. Its only call to its user
// at that point is a log call, from a goroutine of that one connection.
type shutdownDelay struct {
	gosrt.Logger
	latencies sync.Map // From a socket ID to its time.Duration.
}

func (d *shutdownDelay) Print(topic string, socketID uint32, _ int, _ func() string) {
	if topic != "control:recv:shutdown:dump" {
		return
	}
	if latency, isKnown := d.latencies.LoadAndDelete(socketID); isKnown {
		time.Sleep(latency.(time.Duration) + shutdownMargin)
	}
}
