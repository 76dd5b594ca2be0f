package history

import (
	"bytes"
	"crypto/sha256"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/lab/linksim"
)

func TestTransportsRecordWhatIsOnTheWire(t *testing.T) {
	body := linksim.GenerateBody(linksim.BodySpec{Series: 1, Bytes: 1500, FullBytes: 1500})
	damagedBody := bytes.Clone(body)
	damagedBody[1000] ^= 1
	newDeliveryHandler := func(number, gap string, sentBody []byte) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) {
			header := writer.Header()
			header.Set("Content-Length", "1500")
			header.Set(api.HeaderSegment, number)
			header.Set(api.HeaderDigest, api.FormatDigest(sha256.Sum256(body)))
			if gap != "" {
				header.Set(api.HeaderGap, gap)
				header.Set(api.HeaderDiscontinuity, "1")
			}
			_, _ = writer.Write(sentBody)
		}
	}
	handlers := []http.HandlerFunc{
		func(writer http.ResponseWriter, request *http.Request) {
			if actual, _ := io.ReadAll(request.Body); !bytes.Equal(actual, body) {
				t.Errorf("server received %d other bytes, expected the upload", len(actual))
			}
			writer.WriteHeader(http.StatusCreated)
			_, _ = io.WriteString(writer, `{"number":1}`)
		},
		func(writer http.ResponseWriter, _ *http.Request) { api.WriteError(writer, io.EOF) },
		func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) },
		newDeliveryHandler("1", "", damagedBody),
		newDeliveryHandler("2", "", body[:700]),
		newDeliveryHandler("4", "2-3", body),
	}
	var log bytes.Buffer
	recorder := NewRecorder(Options{Log: &log})
	viewer := recorder.NewViewer(ViewerInfo{ID: 1})
	for index, handler := range handlers {
		server := httptest.NewServer(handler)
		request, err := http.NewRequest(http.MethodGet, server.URL+"/v1/streams/News/live?after=1", nil)
		transport := viewer.WrapTransport(server.Client().Transport)
		if index == 0 {
			request, err = http.NewRequest(http.MethodPut, server.URL+"/v1/streams/news/broadcasts/b/segments/0", bytes.NewReader(body))
			transport = recorder.WrapPublisherTransport(server.Client().Transport)
		}
		requireNoError(t, err)
		response, err := transport.RoundTrip(request)
		requireNoError(t, err)
		_, _ = io.Copy(io.Discard, response.Body) // The truncated body fails.
		response.Body.Close()
		server.Close()
	}
	viewer.Close()
	requireNoError(t, recorder.FlushLog())
	if markerCount := bytes.Count(log.Bytes(), []byte(`"gap":{"first":2,"last":3}`)); markerCount != 1 {
		t.Errorf("log has %d markers, expected 1", markerCount)
	}

	checker := NewChecker()
	mergeRecorder(t, checker, recorder, nil)
	result := checker.CheckPromises(CheckOptions{})
	expected := map[Clause]int{ClauseMissingRetryHint: 1, ClauseWrongDigest: 1, ClauseContentConflict: 1, ClauseDropped: 1, ClauseSkipped: 1}
	if !maps.Equal(result.ViolationCounts, expected) || result.DeliveryCount != 2 || result.SkippedSegmentCount != 2 {
		t.Errorf("result = %+v, expected 2 deliveries, 2 skipped segments and violations %v", result, expected)
	}
	if _, found := recorder.GetAvailableAt("news", 2); found {
		t.Error("GetAvailableAt found the truncated segment 2")
	}
}

func TestCloseJudgesTheBodyInFlight(t *testing.T) {
	runScenarios(t, []scenarioTest{{"first body beyond its deadline", func(s *scenario) {
		s.publishSegments(2)
		s.viewers.readClock = func() time.Time { return getTime(2.1) }
		viewer := s.viewers.NewViewer(ViewerInfo{ID: 1})
		response, err := viewer.WrapTransport(roundTripFunc(func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusOK, Header: http.Header{api.HeaderSegment: {"1"}}, Body: http.NoBody}, nil
		})).RoundTrip(httptest.NewRequest(http.MethodGet, "http://server:1/v1/streams/news/live", nil))
		requireNoError(t, err)
		viewer.closeAt(getTime(10.1))
		response.Body.Close()
	}, expectOne(ClauseLate)}})
}
