package traffic

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// windowDuration is the promised retention, less a margin for the scheduling of a fetch.
const windowDuration = 299 * time.Second

// stream is the configuration of one broadcaster, and the numbers that clients have seen.
type stream struct {
	profile, name, key string
	segmentDuration    time.Duration
	// broadcastLength is the number of segments in each broadcast; 0 is unlimited.
	broadcastLength uint64
	// stallIndex, unless 0, is the index modulo 20 of the uploads that Options.UploadStall delays.
	stallIndex uint64
	// idleTime separates two broadcasts.
	idleTime time.Duration
	// omitsDelete makes a broadcast stop without its DELETE request.
	omitsDelete bool
	// usesGoClient selects the client package's publisher in place of the stock one.
	usesGoClient bool
	// retriesForever makes a stock publisher repeat an upload, once begun, beyond maxBacklog.
	retriesForever bool
	// renditions has one element without a name if a stream in parts has no renditions.
	renditions []rendition
	// watchedRendition is the one that the clients of a stream from an ingress request, or empty.
	watchedRendition string
	// connection is the current one of an encoder that sends to an ingress.
	connection atomic.Pointer[ingressConnection]
	// interceptions passes an upload from a stock publisher to InterceptUpload.
	interceptions chan *InterceptedUpload

	mu       sync.Mutex // Guards segments.
	segments []savedSegment
}

// rendition is the behavior of one output of an encoder.
type rendition struct {
	name string
	// bitrateRatio is a share of Options.BitrateBps.
	bitrateRatio float64
	// lag delays every part.
	lag time.Duration
	// stops makes the output omit all after the first part of index 4 to the end of index 9, in every 15 indexes.
	stops bool
}

type savedSegment struct {
	number  uint64
	savedAt time.Time
}

// addSegment notes an acknowledgement or delivery, and reports whether it is the first of this number.
func (s *stream) addSegment(number uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.segments, func(segment savedSegment) bool { return segment.number == number }) {
		return false
	}
	s.segments = append(s.segments, savedSegment{number, time.Now()})
	return true
}

// listWindow returns the numbers that a fetch must return now, oldest first.
func (s *stream) listWindow() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	var numbers []uint64
	for _, segment := range s.segments {
		if time.Since(segment.savedAt) < windowDuration {
			numbers = append(numbers, segment.number)
		}
	}
	return numbers
}
