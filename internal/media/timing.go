package media

import (
	"fmt"
	"time"
)

// Content types of segments.
const (
	ContentTypeMPEGTS = "video/mp2t"
	// ContentTypeMP4 marks a fragmented MP4 segment that starts with its initialization section.
	ContentTypeMP4 = "video/mp4"
)

// ClockRate is the number of MPEG-TS timestamp ticks per second.
const ClockRate = 90000

const (
	// timestampPeriod is the time after which a 33-bit MPEG-TS timestamp wraps.
	timestampPeriod = (1 << 33) * time.Second / ClockRate
	// maxTimestampError bounds the estimated duration of the last frame of a segment.
	maxTimestampError = time.Second
)

// Timing is the interval of decode timestamps that a segment covers on its main track.
type Timing struct {
	Start, Duration time.Duration
}

// MeasureGap returns the time from the end of previous to the start of t. isContinuation is true if
// the last frame of previous can have lasted that much longer, as it does at a variable frame rate.
func (t Timing) MeasureGap(previous Timing) (gap time.Duration, isContinuation bool) {
	if gap = t.Start - previous.Start - previous.Duration; gap < -timestampPeriod/2 {
		gap += timestampPeriod
	}
	return gap, gap >= -maxTimestampError && gap <= MaxSegmentDuration
}

// MeasureDistance returns the time between two starts, either of which may have wrapped.
func MeasureDistance(a, b time.Duration) time.Duration {
	distance := (a - b).Abs()
	return min(distance, (timestampPeriod - distance).Abs())
}

// IsLaterStart reports whether the start a follows b. Either may have wrapped.
func IsLaterStart(a, b time.Duration) bool { return (a > b) == ((a - b).Abs() <= timestampPeriod/2) }

// MeasureSegment takes the same bodies as InspectFormat. It returns zero if body cannot be parsed.
func MeasureSegment(body []byte) (timing Timing) {
	if section, fragments, isMP4 := SplitMP4(body); isMP4 {
		timing, _ = MeasureMP4(section, fragments)
	} else {
		timing, _ = MeasureMPEGTS(body)
	}
	return timing
}

// MeasureMPEGTS returns the Timing of the first video track of segment, or else of its first audio
// track. MPEG-TS does not state the duration of the last frame, which is therefore an estimate.
// It reads only PES headers, in linear time.
func MeasureMPEGTS(segment []byte) (_ Timing, err error) {
	defer recoverParser(&err)
	var main trackSpan
	tracks := make(map[uint16]*track)
	for offset := 0; offset+packetSize <= len(segment); offset += packetSize {
		next := packet(segment[offset : offset+packetSize])
		if next[0] != syncByte {
			return Timing{}, fmt.Errorf("MPEG-TS has the byte %#02x at offset %d, expected the sync byte %#02x", next[0], offset, syncByte)
		}
		source := tracks[next.getPID()]
		if source == nil {
			// Without the program tables, any PID with timestamps may be audio.
			source = &track{pid: next.getPID(), format: trackFormat{isPrivateAudio: true}}
			tracks[source.pid] = source
		}
		if started, hasFrame := source.addPacket(next); hasFrame {
			main.addFrame(source, started)
		}
	}
	if main.spanTicks <= 0 {
		return Timing{}, fmt.Errorf("MPEG-TS timestamps span %d ticks, expected at least 2 increasing ones", main.spanTicks)
	}
	return Timing{
		Start:    convertTicks(main.firstTimestamp, ClockRate),
		Duration: convertTicks(main.spanTicks, ClockRate) + min(convertTicks(main.clock.estimateLastTicks(), ClockRate), maxTimestampError),
	}, nil
}

// trackSpan accumulates the decode timestamps of the first track of the highest kind.
type trackSpan struct {
	pid                       uint16
	kind                      trackKind
	clock                     trackClock
	firstTimestamp, spanTicks int64
}

func (t *trackSpan) addFrame(source *track, started frame) {
	if kind := classifyStreamID(source.head[len(startCode)]); !t.clock.hasTimestamp || kind > t.kind {
		*t = trackSpan{pid: source.pid, kind: kind, firstTimestamp: started.dts}
	}
	if source.pid == t.pid {
		intervalTicks, _ := t.clock.advanceClock(started.dts, started.audioBytes)
		t.spanTicks = min(t.spanTicks+intervalTicks, maxRunTicks)
	}
}

func convertTicks(ticks, ticksPerSecond int64) time.Duration {
	return time.Duration(ticks/ticksPerSecond)*time.Second + time.Duration(ticks%ticksPerSecond)*time.Second/time.Duration(ticksPerSecond)
}
