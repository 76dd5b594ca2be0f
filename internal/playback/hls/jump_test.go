package hls

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

const (
	userAgentGStreamer = "GStreamer souphttpsrc 1.22.0 libsoup/3.2.3"
	userAgentChromium  = "Mozilla/5.0 Chrome/156"
)

func (f *fixture) fetchPlaylistAs(userAgent string, firstNumber uint64) string {
	request, response := httptest.NewRequest(http.MethodGet, f.buildPath(firstNumber, playlistFile), nil), httptest.NewRecorder()
	request.Header.Set("User-Agent", userAgent)
	f.mux.ServeHTTP(response, request)
	return response.Body.String()
}

func jumpToNumber1000(next *segment.Segment) {
	next.Number, next.Discontinuity, next.DiscontinuityCount, next.ProgramTimeNanos = 1000, true, 996, 5e9
}

func TestTwoFillersPrecedeAJumpUntilThePlaylistSlides(t *testing.T) {
	for _, userAgent := range []string{userAgentGStreamer, userAgentChromium} {
		for _, previousCount := range []int{0, 3} { // With 0, the holders have lost the session's segments.
			f := newFixture(t)
			f.saveSegments(previousCount, nil)
			f.saveSegments(1, jumpToNumber1000)
			for range liveSegmentCount - 1 {
				requireLines(t, f.fetchPlaylistAs(userAgent, 1), `#EXT-X-MEDIA-SEQUENCE:998\n#EXT-X-DISCONTINUITY-SEQUENCE:996`,
					`.*:04.998Z\n#EXT-X-GAP\n#EXTINF:0.001,\n998.gap.ts\n.*:04.999Z\n#EXT-X-GAP\n#EXTINF:0.001,\n999.gap.ts`,
					`999.gap.ts\n.*:05.000Z\n#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n1000.ts`)
				f.saveSegments(1, nil)
				f.restartServer()
			}
			requireLines(t, f.fetchPlaylistAs(userAgent, 1), `#EXT-X-MEDIA-SEQUENCE:1000\n#EXT-X-DISCONTINUITY-SEQUENCE:996`)
			if actual := f.sendGet(f.buildPath(1, "999.gap.ts")).Code; actual != http.StatusNotFound {
				t.Errorf("status of a filler = %d, expected 404", actual)
			}
		}
	}
}

func TestOnlyGStreamerGetsFillersDatedAfterTheSegmentBeforeAJump(t *testing.T) {
	f := newFixture(t)
	f.saveSegments(1, func(previous *segment.Segment) { previous.ProgramTimeNanos = 3e9 })
	f.saveSegments(1, jumpToNumber1000) // Its date is the end of the previous segment.
	requireLines(t, f.fetchPlaylistAs(userAgentGStreamer, 1),
		`.*:05.030Z\n#EXT-X-GAP\n#EXTINF:0.001,\n998.gap.ts\n.*:05.031Z\n#EXT-X-GAP\n#EXTINF:0.001,\n999.gap.ts`,
		`999.gap.ts\n.*:05.000Z\n#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n1000.ts`)
	// Shaka Player stops if the dates go back. Both sessions have the same numbers, so they must not share a playlist.
	requireLines(t, f.fetchPlaylistAs(userAgentChromium, 1), `.*:04.998Z\n#EXT-X-GAP\n#EXTINF:0.001,\n998.gap.ts\n.*:04.999Z`)
}

func TestOnlyASessionThatPassesAJumpAndNeedsFillersGetsThem(t *testing.T) {
	for name, test := range map[string]struct {
		userAgent   string
		firstNumber uint64
		modifyNext  func(*segment.Segment)
	}{
		"VLC":                   {"VLC/3.0.24", 1, jumpToNumber1000},
		"a join after the jump": {userAgentGStreamer, 1000, jumpToNumber1000},
		"a rewind session":      {userAgentChromium, 0, jumpToNumber1000},
		"one omitted number":    {userAgentGStreamer, 1, func(next *segment.Segment) { next.Number, next.Discontinuity = 5, true }},
		"another container with consecutive media sequence numbers": {userAgentGStreamer, 1, func(next *segment.Segment) {
			next.Number, next.SequenceOffset, next.Discontinuity, next.ContentType = 1004, 1000, true, "video/mp4"
		}},
	} {
		f := newFixture(t)
		f.saveSegments(3, nil)
		f.saveSegments(1, test.modifyNext)
		if actual := f.fetchPlaylistAs(test.userAgent, test.firstNumber); strings.Count(actual, "#EXTINF") != 1 {
			t.Errorf("%s: playlist = %s, expected only the newest segment", name, actual)
		}
	}
}

func TestAllVariantsOfASessionHaveTheSameFillers(t *testing.T) {
	f := newRenditionFixture(t)
	f.saveSegments(3, func(first *segment.Segment) { first.Renditions = f.declared })
	f.saveSegments(1, jumpToNumber1000)
	countFillers := func(file string) int {
		request, response := httptest.NewRequest(http.MethodGet, f.buildPath(1, file), nil), httptest.NewRecorder()
		request.Header.Set("User-Agent", userAgentChromium)
		if f.mux.ServeHTTP(response, request); response.Code != http.StatusOK {
			t.Fatalf("status of %s = %d, expected 200", file, response.Code)
		}
		return strings.Count(response.Body.String(), fillerInfix)
	}
	if actual := countFillers("high~media.m3u8"); actual != fillerCount {
		t.Fatalf("high has %d fillers, expected %d", actual, fillerCount)
	}
	actual := countFillers("low~media.m3u8")
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != fillerCount {
			t.Errorf("low has %d fillers, expected %d", actual, fillerCount)
		}
	})
}
