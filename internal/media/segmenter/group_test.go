package segmenter

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/elementary"
)

const groupInputDuration = 16 * time.Second

// generatedTrack is video of 25 frames/s with a keyframe every 2 s, unless its fields say otherwise.
type generatedTrack struct {
	isAudio                           bool
	frameDuration, keyframeInterval   time.Duration
	reorderDelay, lag                 time.Duration
	stopAt, resumeAt                  time.Duration
	extraKeyframeAt, newFormatAt, end time.Duration
}

type arrival struct {
	at    time.Duration
	frame elementary.Frame
}

func (g generatedTrack) generateFrames(id uint8) (arrivals []arrival) {
	format, frameDuration := &elementary.Format{Codec: &codecs.H264{}, ClockRate: 90000}, cmp.Or(g.frameDuration, 40*time.Millisecond)
	if g.isAudio {
		format = &elementary.Format{Codec: &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: 2, SampleRate: 48000, ChannelConfig: 2}}, ClockRate: 48000}
	}
	for pts := time.Duration(0); pts < cmp.Or(g.end, groupInputDuration); pts += frameDuration {
		if pts == g.newFormatAt {
			format = new(*format)
		}
		frame := elementary.Frame{Format: format, TrackID: id, DTS: pts - g.reorderDelay, PTS: pts, Units: [][]byte{[]byte("\x41\x9Apicture")}}
		if frame.IsKeyframe = g.isAudio || pts%cmp.Or(g.keyframeInterval, 2*time.Second) < frameDuration || pts == g.extraKeyframeAt || pts == g.newFormatAt; g.isAudio {
			frame.SampleCount = elementary.ConvertToTicks(frameDuration, 48000)
		} else if frame.IsKeyframe {
			frame.Units = [][]byte{[]byte("\x65\x88picture")}
		}
		if pts < g.stopAt || pts >= g.resumeAt {
			arrivals = append(arrivals, arrival{frame.DTS + g.lag, frame})
		}
	}
	return arrivals
}

// cutTracks describes each segment of each rendition as INDEX:SECONDS, after ! for a discontinuity and ? without a keyframe.
// The timestamps fall by 100 s at jumpAt, unless that is 0. maxDelay is that of a part of the first rendition after its first 2 s.
func cutTracks(t *testing.T, jumpAt time.Duration, tracks ...generatedTrack) (descriptions []string, frameCounts []int, maxDelay time.Duration) {
	t.Helper()
	descriptions, frameCounts = make([]string, len(tracks)), make([]int, len(tracks))
	open := make([]Part, len(tracks))
	var now, emitted time.Duration
	group := NewGroup(Options{SegmentDuration: 2 * time.Second, PartDuration: time.Second / 2, MaxSegmentBytes: 1 << 20, EmitPart: func(part Part) error {
		current := &open[part.Rendition]
		if frameCounts[part.Rendition] += media.CountVideoFrames(part.Body).Frames; current.Duration == 0 {
			current.Index = part.Index
			descriptions[part.Rendition] += " " + map[bool]string{true: "!"}[part.Discontinuity] + map[bool]string{false: "?"}[part.IsIndependent]
		} else if part.Index != current.Index {
			t.Errorf("a segment of rendition %d has the indexes %d and %d", part.Rendition, current.Index, part.Index)
		}
		if part.Rendition == 0 {
			if emitted += part.Duration; emitted > 2*time.Second {
				maxDelay = max(maxDelay, now-emitted)
			}
		}
		if current.Duration += part.Duration; part.IsLast {
			descriptions[part.Rendition] += fmt.Sprintf("%d:%.0f", part.Index, current.Duration.Seconds())
			*current = Part{}
		}
		return nil
	}})
	var arrivals []arrival
	for id, track := range tracks {
		if _, err := group.DeclareTrack(elementary.Track{IsVideo: !track.isAudio, ID: uint8(id)}); err != nil {
			t.Fatal(err)
		}
		arrivals = append(arrivals, track.generateFrames(uint8(id))...)
	}
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	for _, next := range arrivals {
		if now = next.at; jumpAt != 0 && next.frame.PTS >= jumpAt {
			next.frame.DTS, next.frame.PTS = next.frame.DTS-100*time.Second, next.frame.PTS-100*time.Second
		}
		if err := group.WriteFrame(next.frame); err != nil {
			t.Fatal(err)
		}
	}
	if now = 0; group.Flush() != nil {
		t.Fatal("Flush has failed")
	}
	for index := range descriptions {
		descriptions[index] = strings.TrimSpace(descriptions[index])
	}
	return descriptions[:len(group.ListRenditions())], frameCounts, maxDelay
}

func TestRenditionsShareTheirCuts(t *testing.T) {
	const second, regular, doubled = time.Second, "0:2 1:2 2:2 3:2 4:2 5:2 6:2 7:2", "0:4 1:4 2:4 3:4"
	audio := generatedTrack{isAudio: true, frameDuration: 20 * time.Millisecond}
	for name, test := range map[string]struct {
		tracks   []generatedTrack
		jumpAt   time.Duration
		expected []string
	}{
		"other frame rates and reordering": {[]generatedTrack{{reorderDelay: second / 5}, {frameDuration: second / 15}, {keyframeInterval: second}, audio}, 0, []string{regular, regular, regular}},
		"audio only":                       {[]generatedTrack{{}, audio, audio}, 0, []string{regular, regular}},
		"no video":                         {[]generatedTrack{audio, audio}, 0, []string{"0:2 1:2 2:2 3:2 4:2 5:2 6:2 7:2 8:2", "0:2 1:2 2:2 3:2 4:2 5:2 6:2 7:2 8:2"}},
		"scene cuts":                       {[]generatedTrack{{extraKeyframeAt: 3840 * time.Millisecond}, {extraKeyframeAt: 7840 * time.Millisecond}, audio}, 0, []string{regular, regular}},
		"a doubled interval":               {[]generatedTrack{{}, {keyframeInterval: 4 * second}, audio}, 0, []string{doubled, doubled}},
		"unaligned keyframes":              {[]generatedTrack{{}, {keyframeInterval: 2520 * time.Millisecond}, audio}, 0, []string{"0:6 1:4 2:6", "0:6 ?1:4 2:6"}},
		"lag":                              {[]generatedTrack{{}, {lag: 2500 * time.Millisecond}, audio}, 0, []string{regular, regular}},
		"stop":                             {[]generatedTrack{{}, {end: 5 * second}, audio}, 0, []string{regular, "0:2 1:2 2:1"}},
		"stop and resume":                  {[]generatedTrack{{}, {stopAt: 4 * second, resumeAt: 9 * second}, audio}, 0, []string{regular, "0:2 1:2 !5:2 6:2 7:2"}},
		"long stop":                        {[]generatedTrack{{}, {stopAt: second, resumeAt: 14 * second}, {isAudio: true, frameDuration: second / 40}}, 0, []string{regular, "0:1 !7:2"}},
		"pause of all":                     {[]generatedTrack{{stopAt: 3 * second, resumeAt: 8 * second}, {stopAt: 3 * second, resumeAt: 8 * second}, audio}, 0, slices.Repeat([]string{"0:2 1:6 2:2 3:2 4:2 5:2"}, 2)},
		"late start":                       {[]generatedTrack{{}, {resumeAt: 5 * second}, audio}, 0, []string{regular, "3:2 4:2 5:2 6:2 7:2"}},
		"new format of one":                {[]generatedTrack{{}, {newFormatAt: 5 * second}, audio}, 0, []string{regular, "0:2 1:2 2:1 !3:3 4:2 5:2 6:2 7:2"}},
		"timestamps that fall":             {[]generatedTrack{{}, {lag: second / 5}, audio, audio}, 8 * second, slices.Repeat([]string{"0:2 1:2 2:2 3:2 !4:2 5:2 6:2 7:2"}, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			actual, frameCounts, maxDelay := cutTracks(t, test.jumpAt, test.tracks...)
			if !slices.Equal(actual, test.expected) {
				t.Errorf("segments = %q, expected %q", actual, test.expected)
			}
			for index, track := range test.tracks {
				if expected := len(track.generateFrames(0)); !track.isAudio && track.resumeAt == 0 && frameCounts[index] != expected {
					t.Errorf("rendition %d has %d frames, expected %d", index, frameCounts[index], expected)
				}
			}
			if maxDelay > maxHoldDuration+second/10 {
				t.Errorf("a part of the first rendition is delayed by %v, expected at most %v", maxDelay, maxHoldDuration)
			}
		})
	}
}

func TestNinthRenditionIsRefused(t *testing.T) {
	group := NewGroup(Options{})
	for index, isVideo := range []bool{true, true, true, true, true, true, true, false, false, false} {
		if _, err := group.DeclareTrack(elementary.Track{IsVideo: isVideo, ID: uint8(index)}); (err != nil) != (index == 9) {
			t.Errorf("track %d has the error %v, expected one only for track 9", index, err)
		}
	}
}

// The timestamps, keyframes and losses are random, and some never advance.
func TestGroupHasRisingIndexesAndBoundedQueuesWithAnyInput(t *testing.T) {
	for seed := range uint64(100) {
		random, nextIndexes := rand.New(rand.NewPCG(seed, 0)), make([]uint64, 4)
		group := NewGroup(Options{SegmentDuration: 2 * time.Second, PartDuration: time.Second / 2, MaxSegmentBytes: 64 << 10, EmitPart: func(part Part) error {
			if part.Index < nextIndexes[part.Rendition] || len(part.Body) == 0 || part.Duration > media.MaxSegmentDuration {
				t.Fatalf("seed %d: part of %v has the index %d, expected at least %d", seed, part.Duration, part.Index, nextIndexes[part.Rendition])
			}
			if nextIndexes[part.Rendition] = part.Index; part.IsLast {
				nextIndexes[part.Rendition]++
			}
			return nil
		}})
		var frames []elementary.Frame
		for id := range uint8(5) {
			frames = append(frames, generatedTrack{isAudio: id > 2, end: 1}.generateFrames(id)[0].frame)
			_, _ = group.DeclareTrack(frames[id].GetTrack()) // Four renditions are within the limit.
		}
		for trackCount := 1 + random.IntN(5); random.IntN(2000) > 0; {
			frame := &frames[(int(seed)+random.IntN(trackCount))%5]
			if frame.DTS += time.Duration(random.Int64N(int64(seed%4)*int64(40*time.Millisecond) + 1)); random.IntN(300) == 0 {
				frame.DTS += time.Duration(random.NormFloat64() * float64(20*time.Second))
			}
			frame.PTS, frame.IsKeyframe = frame.DTS+time.Duration(random.Int64N(int64(time.Second))), frame.SampleCount > 0 || random.IntN(20) == 0
			if err := group.WriteFrame(*frame); err != nil || (random.IntN(500) == 0 && group.MarkLoss(frame.GetTrack(), "loss") != nil) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if slices.ContainsFunc(group.renditions, func(r *rendition) bool { return r.main.isFull(r.options) || r.audio.isFull(r.options) }) {
				t.Fatalf("seed %d: a queue stays full", seed)
			}
		}
	}
}
