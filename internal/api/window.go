package api

import (
	"net/http"
	"slices"
	"time"
)

// Route patterns that read the window without a slot.
const (
	// RouteListSegments answers with a WindowListing.
	RouteListSegments = "GET /v1/streams/{stream}/segments"
	RouteClip         = "GET /hls/{stream}/clip.m3u8"
	// RouteClipFile is RouteSegment under a name that players accept.
	RouteClipFile = "GET /hls/{stream}/clip/{number}/{name}"
)

// QueryStart and QueryEnd bound a clip, in RFC 3339.
const (
	QueryStart = "start"
	QueryEnd   = "end"
)

// WindowSegment describes one saved segment.
type WindowSegment struct {
	Number uint64 `json:"number"`
	// PreviousNumber is that of the preceding segment, or 0. It is below Number-1 if the numbers between them were never used.
	PreviousNumber  uint64    `json:"previous_number"`
	ProgramTime     time.Time `json:"program_time"`
	DurationSeconds float64   `json:"duration_seconds"`
	// Discontinuity is true if the content does not continue segment PreviousNumber.
	Discontinuity bool   `json:"discontinuity,omitempty"`
	ContentType   string `json:"content_type"`
	Size          int    `json:"size"`
	// Rendition is "" in a broadcast without renditions.
	Rendition string `json:"rendition,omitempty"`
	// IsGap is true if the rendition has missed this number. It then has no content.
	IsGap bool `json:"gap,omitempty"`
}

// GetDuration returns DurationSeconds.
func (s WindowSegment) GetDuration() time.Duration {
	return time.Duration(s.DurationSeconds * float64(time.Second)).Round(time.Microsecond)
}

// WindowListing describes the window of a stream in one rendition.
type WindowListing struct {
	// Segments ascend by Number, across broadcasts.
	Segments []WindowSegment `json:"segments"`
	// IsComplete is false during a repair, after the loss of both holders, or if neither the second holder nor etcd answers.
	// Segments may then lack any saved segment, and PreviousNumber may be too low.
	IsComplete bool `json:"complete"`
	// IsLive is true while a broadcast runs. It counts only with IsComplete.
	IsLive bool `json:"live"`
	// Time is the arrival of the request, by the clock of the server.
	Time time.Time `json:"time,omitzero"`
}

// SelectRange returns the segments with content that overlap the time from start to end. A zero end is that of the
// window. It compares whole milliseconds, as playlists state them. The error is a *Problem if there is no such
// segment, or if a repair may add one.
func (l WindowListing) SelectRange(start, end time.Time) ([]WindowSegment, error) {
	endsByStart := func(s WindowSegment) bool { return s.ProgramTime.Add(s.GetDuration()).UnixMilli() <= start.UnixMilli() }
	startsAtEnd := func(s WindowSegment) bool { return !end.IsZero() && s.ProgramTime.UnixMilli() >= end.UnixMilli() }
	// A missing segment lies between two listed ones, or beyond the first or the last.
	mayLackSegment := len(l.Segments) == 0 || l.Segments[0].ProgramTime.After(start) || !startsAtEnd(l.Segments[len(l.Segments)-1])
	for index := 1; index < len(l.Segments); index++ {
		previous, next := l.Segments[index-1], l.Segments[index]
		mayLackSegment = mayLackSegment || (next.Number != previous.Number+1 && next.ProgramTime.After(start) && !startsAtEnd(previous))
	}
	selected := slices.DeleteFunc(slices.Clone(l.Segments), func(s WindowSegment) bool { return s.IsGap || endsByStart(s) || startsAtEnd(s) })
	switch {
	case !l.IsComplete && mayLackSegment:
		return nil, NewProblem(http.StatusServiceUnavailable, ProblemUnavailable, "the window may lack a segment of that time, because it is being repaired or a holder cannot be reached").WithRetryAfter(time.Second)
	case len(selected) > 0:
		return selected, nil
	case len(l.Segments) > 0 && startsAtEnd(l.Segments[0]):
		return nil, NewProblem(http.StatusGone, ProblemSegmentExpired, "end is %s, but the window begins at %s", formatTime(end), formatTime(l.Segments[0].ProgramTime))
	}
	return nil, NewProblem(http.StatusNotFound, ProblemSegmentNotSaved, "the window has no segment in the range from %s", formatTime(start))
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }
