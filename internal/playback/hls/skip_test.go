package hls

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
)

// parseDiscontinuityNumbers returns the discontinuity sequence number of each segment of playlist.
func parseDiscontinuityNumbers(playlist string) map[int]int {
	numbers, current := make(map[int]int), 0
	for _, line := range strings.Fields(playlist) {
		if digits, isSequence := strings.CutPrefix(line, "#EXT-X-DISCONTINUITY-SEQUENCE:"); isSequence {
			current, _ = strconv.Atoi(digits)
		} else if line == "#EXT-X-DISCONTINUITY" {
			current++
		} else if file := parseFileName(line); file.resource == resourceSegment {
			numbers[int(file.number)] = current
		}
	}
	return numbers
}

func TestPlaylistOfChromiumHasADiscontinuityWhereItSkipsABacklog(t *testing.T) {
	const userAgent = "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36"
	chromium := http.Header{"User-Agent": {userAgent}, "Range": {"bytes=0-"}}
	// The reloads end with the segments 6, 9, 13, 25 and 30, and then with each one to 50. Segment 28 has a discontinuity of its own.
	newSegmentCounts := append([]int{6, 3, 4, 12, 5}, slices.Repeat([]int{1}, 20)...)
	for name, testCase := range map[string]struct {
		header       http.Header
		contentType  string
		firstNumber  uint64
		expectedTags []int
	}{
		"Chromium":           {chromium, media.ContentTypeMPEGTS, 1, []int{11, 23, 28}},
		"Chromium, rewind":   {chromium, media.ContentTypeMPEGTS, 0, []int{11, 23, 28}},
		"Chromium, fMP4":     {chromium, media.ContentTypeMP4, 1, []int{28}},
		"hls.js in Chromium": {http.Header{"User-Agent": {userAgent}}, media.ContentTypeMPEGTS, 1, []int{28}},
		"ffmpeg":             {http.Header{"User-Agent": {"Lavf/59.27.100"}, "Range": {"bytes=0-"}}, media.ContentTypeMPEGTS, 1, []int{28}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				for _, count := range newSegmentCounts {
					for range count {
						f.saveSegments(1, func(next *segment.Segment) {
							next.ContentType, next.Discontinuity = testCase.contentType, next.Number == 28
						})
					}
					for range 2 { // A repeated reload must get the same tags.
						request, recorder := httptest.NewRequest(http.MethodGet, f.buildPath(testCase.firstNumber, playlistFile), nil), httptest.NewRecorder()
						request.Header = testCase.header
						f.mux.ServeHTTP(recorder, request)
						actual := parseDiscontinuityNumbers(recorder.Body.String())
						if _, hasNewest := actual[len(f.saved)]; !hasNewest {
							t.Fatalf("the playlist lacks segment %d:\n%s", len(f.saved), recorder.Body)
						}
						for number, sequence := range actual {
							if expected, _ := slices.BinarySearch(testCase.expectedTags, number+1); sequence != expected {
								t.Fatalf("discontinuity sequence number of segment %d = %d, expected %d:\n%s", number, sequence, expected, recorder.Body)
							}
						}
					}
				}
			})
		})
	}
}
