package history

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestHLSPlayerIsJudgedOnTheWire(t *testing.T) {
	type response struct {
		seconds float64
		file    string
		status  int
		body    string
	}
	newScript := func(last response) func(*scenario) {
		return func(s *scenario) {
			s.acknowledgeUpload(4, "first", 1, 2)
			var current response
			s.viewers.readClock = func() time.Time { return getTime(current.seconds) }
			viewer := s.viewers.NewViewer(ViewerInfo{ID: 1})
			transport := viewer.WrapTransport(roundTripFunc(func(*http.Request) (*http.Response, error) {
				return &http.Response{
					StatusCode: current.status, Header: http.Header{"Retry-After": {"1"}}, ContentLength: -1, Body: io.NopCloser(strings.NewReader(current.body)),
				}, nil
			}))
			for _, current = range []response{{2, "media.m3u8", 200, "#EXTM3U\n1.ts\n"}, {2.2, "1.ts", 200, "video"}, last} {
				received, err := transport.RoundTrip(httptest.NewRequest(http.MethodGet, "http://server:1/hls/news/s/t/1/r/"+current.file, nil))
				requireNoError(t, err)
				_, err = io.Copy(io.Discard, received.Body)
				requireNoError(t, err)
				received.Body.Close()
			}
			viewer.closeAt(getTime(30))
		}
	}
	runScenarios(t, []scenarioTest{
		{"current playlist", newScript(response{11, "media.m3u8", 200, "1.ts\n2.ts\n"}), nil},
		{"stale playlist", newScript(response{10.1, "media.m3u8", 200, "1.ts\n"}), expectOne(ClauseLate)},
		{"playlist that lost its last entry", newScript(response{3, "media.m3u8", 200, "#EXTM3U\n"}), expectOne(ClauseNotIncreasing)},
		{"refusal", newScript(response{3, "media.m3u8", 503, ""}), expectOne(ClauseDropped)},
		{"missing segment", newScript(response{5, "2.ts", 404, ""}), expectOne(ClauseFetchFailed)},
		{"other content", newScript(response{5, "2.ts", 200, "other"}), expectOne(ClauseContentConflict)},
	})
}
