package clip

import (
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
)

// encodeSegment returns 2 s of media with the output options of ffmpeg.
func encodeSegment(t *testing.T, options string) []byte {
	return mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(2, false), strings.Fields(options+" -")...)...)
}

// newWindowOfBroadcasts has one segment for each of bodies. Each has a discontinuity, unless its body is nil.
func newWindowOfBroadcasts(contentType string, bodies ...[]byte) *listedWindow {
	window := newWindow()
	window.listing.Segments, window.bodies = window.listing.Segments[:len(bodies)], make(map[uint64][]byte)
	for index, body := range bodies {
		info := &window.listing.Segments[index]
		info.ContentType, info.Discontinuity, window.bodies[info.Number] = contentType, body != nil, body
	}
	return window
}

func TestClipJoinsNoBroadcastsWithDifferentTracks(t *testing.T) {
	video, both := encodeSegment(t, "-an -f mpegts"), encodeSegment(t, "-f mpegts")
	for name, test := range map[string]struct {
		bodies   [][]byte
		expected string
	}{
		"an added track":            {[][]byte{video, both}, "2.ts"},
		"a removed track":           {[][]byte{both, nil, video, nil}, "3.ts 4.ts"},
		"the same tracks":           {[][]byte{both, nil, both}, "1.ts 2.ts | 3.ts"},
		"a restart after a change":  {[][]byte{video, both, both}, "2.ts | 3.ts"},
		"a return to former tracks": {[][]byte{both, video, both}, "3.ts"},
	} {
		window := newWindowOfBroadcasts(media.ContentTypeMPEGTS, test.bodies...)
		if actual := describeClip(newHandler(window), formatRange(0, 20)); actual != test.expected {
			t.Errorf("%s: clip = %q, expected %q", name, actual, test.expected)
		}
	}
}

func removeAudioPackets(body []byte) (dropout []byte) {
	const packetSize, audioPID = 188, 0x101
	for packet := range slices.Chunk(body, packetSize) {
		if binary.BigEndian.Uint16(packet[1:])&0x1fff != audioPID {
			dropout = append(dropout, packet...)
		}
	}
	return dropout
}

func TestPlayersStartAClipAfterItsInitialAudioDropout(t *testing.T) {
	both := encodeSegment(t, "-f mpegts")
	segmentBodies := map[rune][]byte{'A': both, '-': removeAudioPackets(both)}
	for audio, expected := range map[string]string{
		"AAA": "", "A-AA": "", "-AA": "4.100", "---AAA": "8.100", "-----AA": "12.100", "-AA-AA": "4.100", "--A": "", "------AA": "",
	} {
		var bodies [][]byte
		for _, symbol := range audio {
			bodies = append(bodies, segmentBodies[symbol])
		}
		window, response := newWindowOfBroadcasts(media.ContentTypeMPEGTS, bodies...), httptest.NewRecorder()
		for index := range bodies {
			window.listing.Segments[index].Discontinuity = false
		}
		newHandler(window).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/hls/show/clip.m3u8?"+formatRange(0, 20), nil))
		_, offset, _ := strings.Cut(response.Body.String(), "#EXT-X-START:TIME-OFFSET=")
		if actual, _, _ := strings.Cut(offset, "\n"); actual != expected || strings.Count(response.Body.String(), "#EXTINF") != len(bodies) {
			t.Errorf("audio %s: playlist = %q, expected all segments and the start %q", audio, response.Body, expected)
		}
	}
}

func TestAudioDropoutIsNoChangeOfTracks(t *testing.T) {
	video, both := encodeSegment(t, "-an -f mpegts"), encodeSegment(t, "-f mpegts")
	dropout := removeAudioPackets(both)
	for name, test := range map[string]struct {
		bodies   [][]byte
		expected string
	}{
		"in the first segment":   {[][]byte{dropout, both, both}, "1.ts 2.ts | 3.ts"},
		"before a discontinuity": {[][]byte{both, dropout, both}, "1.ts 2.ts | 3.ts"},
		"before a removed track": {[][]byte{both, dropout, video}, "3.ts"},
	} {
		window := newWindowOfBroadcasts(media.ContentTypeMPEGTS, test.bodies...)
		window.listing.Segments[1].Discontinuity = false
		if actual := describeClip(newHandler(window), formatRange(0, 20)); actual != test.expected {
			t.Errorf("%s: clip = %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestClipJoinsNoBroadcastsWhoseMP4TimestampsRestart(t *testing.T) {
	const options = " -f mp4 -use_editlist 0 -avoid_negative_ts disabled -movflags +frag_keyframe+empty_moov+default_base_moof+frag_discont"
	early, middle, late := encodeSegment(t, options), encodeSegment(t, "-output_ts_offset 30"+options), encodeSegment(t, "-output_ts_offset 60"+options)
	window := newWindowOfBroadcasts(media.ContentTypeMP4, early, late, middle, late)
	window.listing.Segments[1].Discontinuity = false
	if actual, expected := describeClip(newHandler(window), formatRange(0, 20)), "3/init.mp4 3.m4s | 4/init.mp4 4.m4s"; actual != expected {
		t.Errorf("clip = %q, expected %q", actual, expected)
	}
}

func TestClipReadsOnlyItsFirstSegmentAndThoseAtADiscontinuityAndEachOnce(t *testing.T) {
	window := newWindow()
	window.listing.Segments[4].Discontinuity = true
	handler := newHandler(window)
	if describeClip(handler, formatRange(10, 20)); window.readCount.Load() != 1 {
		t.Errorf("read count = %d, expected 1 for a clip within one broadcast", window.readCount.Load())
	}
	var requests sync.WaitGroup
	for range 20 {
		requests.Go(func() { describeClip(handler, formatRange(0, 20)) })
	}
	if requests.Wait(); window.readCount.Load() != 3 {
		t.Errorf("read count = %d, expected 3 for the segments 1, 4 and 5", window.readCount.Load())
	}
}

func TestClipIsRefusedOnlyWhileASegmentAtADiscontinuityIsUnreadable(t *testing.T) {
	window := newWindow()
	window.listing.Segments[1].Discontinuity = true
	window.readErr = api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable, "no holder answers")
	handler := newHandler(window)
	for _, expected := range []string{"status 503", "1.ts | 2.ts"} {
		if actual := describeClip(handler, formatRange(2, 6)); actual != expected {
			t.Errorf("clip = %q, expected %q", actual, expected)
		}
		window.readErr = nil
	}
}
