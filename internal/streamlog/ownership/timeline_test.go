package ownership

import (
	"math/rand/v2"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// The previous segment's date ends at 0. Each segment lasts 2 s.
func TestProgramTimeFollowsTheMediaAndReturnsToTheClock(t *testing.T) {
	origin := time.Unix(1_800_000_000, 0)
	previous := segment.Info{Duration: 2 * time.Second, Timeline: segment.Timeline{ProgramTimeNanos: origin.Add(-2 * time.Second).UnixNano()}}
	for name, testCase := range map[string]struct {
		arrivalSeconds, expectedSeconds int64
		isDiscontinuous                 bool
	}{
		"backlog": {20, 0, false}, "early upload": {-9, 0, false}, "omitted media": {42, 40, false},
		"new broadcast": {7, 5, true}, "early new broadcast": {-9, 0, true}, "new broadcast after a clock step": {-998, -1000, true},
	} {
		next := segment.Info{Duration: 2 * time.Second, Discontinuity: testCase.isDiscontinuous}
		if actual := computeProgramTime(time.Unix(origin.Unix()+testCase.arrivalSeconds, 0), previous, next).Unix() - origin.Unix(); actual != testCase.expectedSeconds {
			t.Errorf("%s: date = %d s, expected %d s", name, actual, testCase.expectedSeconds)
		}
	}
}

func TestPeakBitrateCoversTheBroadcast(t *testing.T) {
	s := newTestStream()
	for _, step := range []struct {
		broadcastID string
		size        int
		duration    time.Duration
		expectedBps int64
	}{{"a", 1000, 2 * time.Second, 4000}, {"a", 500, 1960 * time.Millisecond, 4000}, {"a", 600, 40 * time.Millisecond, 4400}, {"b", 100, time.Second, 800}} {
		next := s.appender.buildWholeEntry(&Request{BroadcastID: step.broadcastID, Upload: Upload{Body: make([]byte, step.size), Duration: step.duration}})
		if next.PeakBitrateBps != step.expectedBps {
			t.Errorf("peak = %d bit/s, expected that of %+v", next.PeakBitrateBps, step)
		}
		s.tail = metadata.EntryHeader{Section: next}
	}
}

func TestMediaSequenceNumbersOmitTheJumpToAMinimumNumber(t *testing.T) {
	const minNumber, reservedLimit = 1_800_000_000_000_000, 86_400
	for name, testCase := range map[string]struct {
		tailNumber, firstNumber, expected uint64
		isUnresolved                      bool
	}{
		"no jump":                            {40, 41, 41, false},
		"jump to the reserved limit":         {40, reservedLimit + 1, reservedLimit + 1, false},
		"minimum number with a known tail":   {40, minNumber, 41, false},
		"minimum number with a lost tail":    {40, minNumber, reservedLimit + maxSequenceJump, true},
		"minimum number without any segment": {0, minNumber, reservedLimit + maxSequenceJump, false},
	} {
		next := metadata.StreamRecord{BroadcastID: "a", FirstNumber: testCase.firstNumber, ReservedLimit: testCase.firstNumber + reservedLimit}
		next.Tail.Number, next.Playlist.ReservedSequenceLimit = testCase.tailNumber, reservedLimit
		if testCase.isUnresolved {
			next.Ranges = []metadata.EpochRange{{First: 41, Last: reservedLimit, Unresolved: true}}
		}
		state := newTestStream().coordinator.buildPlaylistState(next, DefaultDuration)
		if actual := next.FirstNumber - state.SequenceOffset; actual != testCase.expected || state.ReservedSequenceLimit != actual+reservedLimit {
			t.Errorf("%s: media sequence numbers are %d to %d, expected %d and %d more", name, actual, state.ReservedSequenceLimit, testCase.expected, reservedLimit)
		}
	}
}

// GStreamer's playbin3 and video.js stop at a gap that directly follows their last segment.
func TestAbandonedNumberIsFollowedByUnusedMediaSequenceNumbers(t *testing.T) {
	const minNumber, reservedLimit = 1_800_000_000_000_000, 86_400
	for name, tail := range map[string]metadata.EntryHeader{
		"open segment":   {Section: metadata.Section{Open: &metadata.OpenSegment{}}},
		"pending number": {Multiplex: &metadata.Multiplex{Pending: []metadata.PendingNumber{{Number: 40}}}},
	} {
		next := metadata.StreamRecord{BroadcastID: "a", FirstNumber: minNumber, ReservedLimit: minNumber + reservedLimit, Tail: tail}
		next.Tail.Number, next.Playlist.ReservedSequenceLimit = 40, reservedLimit
		state := newTestStream().coordinator.buildPlaylistState(next, DefaultDuration)
		if actual, expected := next.FirstNumber-state.SequenceOffset, uint64(reservedLimit+maxSequenceJump); actual != expected {
			t.Errorf("%s: media sequence number = %d, expected %d", name, actual, expected)
		}
	}
}

// A playlist that lists both segments has one tag between them, and a later playlist must have the same count.
func TestForcedFailoverWithConsecutiveMediaSequenceNumbersIsOneDiscontinuity(t *testing.T) {
	next := segment.Info{Number: 1e15 + 41, Discontinuity: true, Timeline: segment.Timeline{SequenceOffset: 1e15}}
	if actual := countDiscontinuities(segment.Info{Number: 40, DiscontinuityCount: 2}, next); actual != 3 {
		t.Errorf("countDiscontinuities = %d, expected 3", actual)
	}
}

func newTestStream() *stream { return newStream(&Node{random: rand.New(rand.NewPCG(1, 1))}, "a") }
