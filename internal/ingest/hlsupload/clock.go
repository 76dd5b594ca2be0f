package hlsupload

import (
	"net/http"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// maxClockCount bounds the directory nodes that one encoder remembers.
const maxClockCount = 16

// entryClocks converts the times in the headers of directory nodes to this server's wall clock. Each
// encoder has its own, because a client can send such headers too.
type entryClocks struct {
	mu sync.Mutex // Guards offsets.
	// offsets is how far the clock of each node is behind. A delay only raises a sample, so the lowest counts.
	offsets map[string]time.Duration
}

// measureOffset returns what must be added to the times of request, whose headers have arrived at receivedAt.
func (c *entryClocks) measureOffset(request *http.Request, receivedAt time.Time) time.Duration {
	text, node, _ := strings.Cut(request.Header.Get(api.HeaderForwardedAt), " ")
	forwardedAt, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	offset := receivedAt.Sub(forwardedAt)
	if known, isKnown := c.offsets[node]; isKnown {
		offset = min(offset, known+pollInterval) // The clock may have been set back.
	} else if c.offsets == nil || len(c.offsets) >= maxClockCount {
		c.offsets = make(map[string]time.Duration)
	}
	if c.offsets[node] = offset; offset.Abs() <= paceTolerance/2 {
		return 0 // The jitter of the samples must not reorder a burst.
	}
	return offset
}

// readEntryTime returns the time that a directory node has put in the header name plus offset, or else localTime.
func readEntryTime(request *http.Request, name string, offset time.Duration, localTime time.Time) time.Time {
	entryTime, err := time.Parse(time.RFC3339Nano, request.Header.Get(name))
	if entryTime = entryTime.Add(offset); err != nil || time.Until(entryTime) > paceTolerance {
		return localTime
	}
	return entryTime
}
