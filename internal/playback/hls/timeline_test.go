package hls

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/segment"
)

func TestOnlyTheProofEndsAPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(3, nil)
		f.hasEnded = true
		target := f.buildPath(1, playlistFile)
		for range 3 {
			if time.Sleep(time.Minute); f.expectListed(t, target, 1, 3).Endlist {
				t.Fatal("the playlist has EXT-X-ENDLIST before the end is final")
			}
		}
		f.finalizeEnd()
		if f.restartServer(); !f.expectListed(t, target, 1, 3).Endlist {
			t.Error("the first playlist of a new process lacks EXT-X-ENDLIST")
		}
	})
}

func TestPlaylistContinuesAcrossAJumpWithConsecutiveMediaSequenceNumbers(t *testing.T) {
	f := newFixture(t)
	f.saveSegments(3, nil)
	f.saveSegments(2, func(next *segment.Segment) { next.Number, next.SequenceOffset, next.Discontinuity = 1e15+4, 1e15, true })
	for _, firstNumber := range []uint64{0, 1} {
		if actual := f.expectListed(t, f.buildPath(firstNumber, playlistFile)+"?_HLS_msn=5", 1, 5).Segments[3]; actual.URI != "1000000000000004.ts" || !actual.Discontinuity {
			t.Errorf("media sequence number 4 is %+v, expected 1000000000000004.ts with a discontinuity", actual)
		}
	}
}

func TestEntryDescribesTheMediaWithoutAListing(t *testing.T) {
	video := mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(1, false), "-level", "3.0", "-f", "mpegts", "-")...)
	for _, testCase := range []struct {
		body     []byte
		peakBps  int64
		expected string
	}{
		{video, 8e6, `:BANDWIDTH=8800000,CODECS="avc1.64001e,mp4a.40.2",RESOLUTION=256x144,PATHWAY-ID`},
		{[]byte("opaque"), 1e6, ":BANDWIDTH=1250000,PATHWAY-ID"},
		{[]byte("stored without a timeline"), 0, ":BANDWIDTH=6000000,PATHWAY-ID"},
	} {
		f := newFixture(t)
		f.saveSegments(3, func(next *segment.Segment) { next.Body, next.PeakBitrateBps = testCase.body, testCase.peakBps })
		if actual := f.sendGet("/hls/show/index.m3u8").Body.String(); !strings.Contains(actual, testCase.expected) || f.listCount != 0 {
			t.Errorf("entry = %q after %d listings, expected %s after none", actual, f.listCount, testCase.expected)
		}
	}
}

func TestPlaylistDatesTheSegmentsThatHaveAProgramTime(t *testing.T) {
	f, expected := newFixture(t), time.Date(2027, 1, 9, 12, 0, 0, 250e6, time.UTC)
	f.saveSegments(1, nil)
	f.saveSegments(1, func(next *segment.Segment) { next.ProgramTimeNanos = expected.UnixNano() })
	if listed := f.expectListed(t, f.buildPath(1, playlistFile), 1, 2).Segments; listed[0].DateTime != nil || !listed[1].DateTime.Equal(expected) {
		t.Errorf("dates = %v and %v, expected none and %v", listed[0].DateTime, listed[1].DateTime, expected)
	}
	request, response := httptest.NewRequest(http.MethodGet, f.buildPath(1, playlistFile), nil), httptest.NewRecorder()
	request.Header = http.Header{"Range": {"bytes=0-"}, "User-Agent": {"Chrome/156"}}
	if f.mux.ServeHTTP(response, request); response.Code != http.StatusOK || strings.Contains(response.Body.String(), "DATE-TIME") {
		t.Errorf("Chromium's own player got %d %q, expected a playlist without dates", response.Code, response.Body)
	}
}
