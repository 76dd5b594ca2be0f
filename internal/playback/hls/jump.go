package hls

import (
	"net/http"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// A playlist starts afresh at a jump of the media sequence numbers. GStreamer's playbin3 stops if that playlist has fewer than
// three entries, and Shaka Player derives the length of the jump from its first entry. So fillers, which are short gaps,
// stand for the last omitted numbers. See journal/bug-players-stop-at-a-jump.md.
const (
	fillerCount    = 2
	fillerDuration = time.Millisecond
	// minFillerDelay separates a filler's date from the end of the segment before the jump. Within 20 ms, playbin3 takes the filler
	// for that segment's successor, and repeats its request until it aborts.
	minFillerDelay = 30 * time.Millisecond
	// fillerInfix follows the number in a filler's URI. A player that ignores EXT-X-GAP gets 404 for it without a read.
	fillerInfix = ".gap"
)

func isFiller(info segment.Info) bool { return info.IsGap && info.Duration == fillerDuration }

// needsFillers reports whether request is from GStreamer or a script. Other players pass a jump without fillers, and some would fetch them.
func needsFillers(request *http.Request) bool {
	return isBrowserScript(request) || isGStreamer(request)
}

// prependFillers returns infos, which are the segments of a live playlist of path, with fillers if the session has had a jump to the first.
func (i *streamIndex) prependFillers(path sessionPath, infos []segment.Info) []segment.Info {
	first := infos[0]
	if len(infos) >= liveSegmentCount || first.Number <= path.firstNumber || !first.HasDiscontinuityTag() {
		return infos
	}
	var distance uint64
	if previous, isKnown := i.segments[first.PreviousNumber]; isKnown {
		distance = first.GetMediaSequence() - previous.GetMediaSequence()
		if path.isGStreamer && previous.ProgramTimeNanos != 0 { // Only the fillers get this date.
			first.ProgramTimeNanos = max(first.ProgramTimeNanos, previous.ProgramTimeNanos+int64(previous.Duration+minFillerDelay+fillerCount*fillerDuration))
		}
	} else if first.PreviousNumber < max(path.firstNumber, infos[len(infos)-1].WindowStart, i.expiredBelow) {
		distance = first.Number - first.PreviousNumber
	}
	if distance <= fillerCount {
		return infos
	}
	entries := make([]segment.Info, 0, fillerCount+len(infos))
	for offset := uint64(fillerCount); offset > 0; offset-- {
		entries = append(entries, buildFiller(first, offset))
	}
	return append(entries, infos...)
}

// buildFiller returns the entry that is distance numbers before next, which has a discontinuity.
func buildFiller(next segment.Info, distance uint64) segment.Info {
	filler := segment.Info{
		Number: next.Number - distance, Duration: fillerDuration, ContentType: next.ContentType, IsGap: true, DiscontinuityCount: next.DiscontinuityCount - 1,
		Timeline: segment.Timeline{SequenceOffset: next.SequenceOffset},
	}
	if next.ProgramTimeNanos != 0 {
		filler.ProgramTimeNanos = next.ProgramTimeNanos - int64(distance)*fillerDuration.Nanoseconds()
	}
	return filler
}

func isGStreamer(request *http.Request) bool {
	return strings.HasPrefix(request.UserAgent(), "GStreamer")
}
