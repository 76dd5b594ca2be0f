package traffic

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
)

// recordResponse returns the record of a live response with correct headers, apart from the overrides.
func recordResponse(t *testing.T, status int, overrides map[string]string) *history.Exchange {
	headers := map[string]string{
		"Access-Control-Allow-Origin":   "*",
		"Access-Control-Expose-Headers": "Bitlark-Segment, Bitlark-Gap, Bitlark-Discontinuity, Bitlark-Server, Repr-Digest, Link, Retry-After",
		"Bitlark-Segment":               "7",
		"Bitlark-Server":                "server-1",
		"Repr-Digest":                   "sha-256=:" + computeDigest([]byte("body")) + ":",
		"Link":                          `</live?after=7&token=t>; rel="next"`,
	}
	maps.Copy(headers, overrides)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		for name, value := range headers {
			writer.Header().Set(name, value)
		}
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, "body") // A failed write appears in the record.
	}))
	defer server.Close()
	r := &recorder{cluster: &deployment.Cluster{Nodes: []deployment.Node{{ID: "server-1", URL: server.URL}}}, startTime: time.Now()}
	r.sendRequest(t.Context(), server.Client().Transport, request{
		exchange: history.Exchange{Kind: history.KindLive}, method: http.MethodGet, url: server.URL + "/live", stallTimeout: time.Minute,
	})
	return r.listExchanges()[0]
}

func TestCorrectDeliveryIsRecordedWithoutDefects(t *testing.T) {
	actual := recordResponse(t, http.StatusOK, nil)
	if !actual.HasStatus(http.StatusOK) || actual.Number != 7 || actual.Digest != computeDigest([]byte("body")) || len(actual.HeaderDefects) > 0 {
		t.Fatalf("exchange = %+v, expected a delivery of number 7 without defects", actual)
	}
}

func TestTruncatedBodyIsNoDelivery(t *testing.T) {
	if actual := recordResponse(t, http.StatusOK, map[string]string{"Content-Length": "9"}); actual.HasStatus(http.StatusOK) {
		t.Fatalf("exchange = %+v, expected an error", actual)
	}
}

func TestProcessingIsRecordedOnlyIfTheRequestAsksForIt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusProcessing)
		writer.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	for keepAlive, expectedCount := range map[string]int{"processing": 1, "timeout=5": 0} {
		r := &recorder{cluster: &deployment.Cluster{Nodes: []deployment.Node{{ID: "server-1", URL: server.URL}}}, startTime: time.Now()}
		r.sendRequest(t.Context(), server.Client().Transport, request{
			exchange: history.Exchange{Kind: history.KindLive}, method: http.MethodGet, url: server.URL + "/live", stallTimeout: time.Minute,
			header: http.Header{"Keep-Alive": {keepAlive}},
		})
		if actual := r.listExchanges()[0].ProcessingAt; len(actual) != expectedCount {
			t.Errorf("Keep-Alive %q: ProcessingAt = %v, expected %d instants", keepAlive, actual, expectedCount)
		}
	}
}

func TestPlantedHeaderDefectsAreFound(t *testing.T) {
	for _, test := range []struct {
		status                int
		name, value, expected string
	}{
		{200, "Repr-Digest", "sha-256=:AAAA:", "wrong Repr-Digest"},
		{200, "Bitlark-Segment", "seven", "wrong Bitlark-Segment"},
		{200, "Bitlark-Server", "server-2", "wrong Bitlark-Server"},
		{200, "Link", `</live?after=6&token=t>; rel="next"`, "wrong after in Link"},
		{204, "Link", `</live?after=7>; rel="next"`, "no token in Link"},
		{200, "Access-Control-Expose-Headers", "Link", "Bitlark-Gap is not exposed"},
		{307, "Access-Control-Allow-Origin", "", "no Access-Control-Allow-Origin"},
		{307, "Link", "", "no Location"},
		{503, "Retry-After", "0.5", "no Retry-After in whole seconds"},
		{404, "Content-Type", "text/plain", "no problem document"},
	} {
		actual := recordResponse(t, test.status, map[string]string{test.name: test.value}).HeaderDefects
		if !slices.Contains(actual, test.expected) {
			t.Errorf("status %d with %s: %q: defects = %q, expected %q", test.status, test.name, test.value, actual, test.expected)
		}
	}
}

func TestPlaylistEntriesCarryTheirDiscontinuitySequence(t *testing.T) {
	actual := parsePlaylist("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:4\n#EXT-X-DISCONTINUITY-SEQUENCE:2\n#EXTINF:2,\n4.ts\n#EXT-X-DISCONTINUITY\n#EXTINF:2,\n5.ts\n#EXT-X-ENDLIST\n")
	expected := &history.Playlist{MediaSequence: 4, Ended: true, Entries: []history.PlaylistEntry{
		{Number: 4, DiscontinuitySequence: 2}, {Number: 5, DiscontinuitySequence: 3},
	}}
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("playlist = %+v, expected %+v", actual, expected)
	}
}
