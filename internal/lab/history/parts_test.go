package history

import (
	"crypto/sha256"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/lab/linksim"
)

const (
	testPartBytes = 100
	lastTestPart  = linksim.PartsPerSegment - 1
)

// generateParts concatenates the given parts of the upload that normally has number.
func generateParts(number uint64, parts ...int) (body []byte) {
	for _, part := range parts {
		body = append(body, linksim.GenerateBody(linksim.BodySpec{
			Series: 1, Index: linksim.ComputePartIndex(uint32(number-1), part), Bytes: testPartBytes, FullBytes: testPartBytes,
		})...)
	}
	return body
}

func identifyTestPart(number uint64, part int) Content {
	return IdentifyPart(generateParts(number, part))
}

// acknowledgeParts acknowledges the first count parts of the upload as number. The last of a segment is at second 2*number.
func (s *scenario) acknowledgeParts(upload, number uint64, count int) {
	for part := range count {
		seconds := float64(2*number) - 2.0/linksim.PartsPerSegment*float64(lastTestPart-part)
		s.publisher.RecordUpload(Upload{
			Timing: Timing{SentAt: getTime(seconds - 0.2), FinishedAt: getTime(seconds)}, Stream: testStream, BroadcastID: "first", Index: upload - 1,
			Content: identifyTestPart(upload, part), IsInnerPart: part < lastTestPart, Status: http.StatusCreated, Number: number,
		})
	}
}

// newPartDelivery is a whole segment that ends with lastPart.
func newPartDelivery(seconds float64, number uint64, lastPart int) Exchange {
	return modifyExchange(newDelivery(seconds, number), func(e *Exchange) { e.Content = identifyTestPart(number, lastPart) })
}

// newEarlyEnd is a streamed response that ends after lastPart.
func newEarlyEnd(seconds float64, number uint64, lastPart int) Exchange {
	return modifyExchange(newResponse(seconds, http.StatusNoContent), func(e *Exchange) { e.Number, e.PartContent = number, identifyTestPart(number, lastPart) })
}

func TestPromisesOfParts(t *testing.T) {
	// Segment 1 is whole, and only the first part of segment 2 is acknowledged.
	newScript := func(finish func(s *scenario), exchanges ...Exchange) func(*scenario) {
		return func(s *scenario) {
			s.acknowledgeParts(1, 1, linksim.PartsPerSegment)
			s.acknowledgeParts(2, 2, 1)
			s.watchStream(ViewerInfo{}, 7, append([]Exchange{newPartDelivery(2.2, 1, lastTestPart)}, exchanges...)...)
			if finish != nil {
				finish(s)
			}
		}
	}
	fetchPart := func(seconds float64, part, status int, content Content) func(*scenario) {
		return func(s *scenario) {
			s.fetcher.RecordFetch(Fetch{Stream: testStream, Number: 2, IsPart: true, Part: part, StartedAt: getTime(seconds), Status: status, Content: content})
		}
	}
	fetchWhole := func(content Content) func(*scenario) {
		return func(s *scenario) { s.fetchSegment(9, 2, http.StatusOK, content) }
	}
	// The last part of segment 2 is sent before segment 1 is whole at second 2.
	newSaveScript := func(savedAt float64) func(*scenario) {
		return func(s *scenario) {
			s.acknowledgeParts(1, 1, linksim.PartsPerSegment)
			s.publisher.RecordUpload(Upload{
				Timing: Timing{SentAt: getTime(1), FinishedAt: getTime(savedAt)}, Stream: testStream, BroadcastID: "first", Index: 1,
				Content: identifyTestPart(2, lastTestPart), Status: http.StatusCreated, Number: 2,
			})
		}
	}
	threeParts := newEarlyEnd(3.6, 2, 2)
	marked := modifyExchange(newPartDelivery(6.2, 3, lastTestPart), func(e *Exchange) { e.Gap, e.Discontinuity = Gap{2, 2}, true })
	runScenarios(t, []scenarioTest{
		{"sent while the broadcast starts", newSaveScript(3.9), nil},
		{"saved late", newSaveScript(4), expectOne(ClauseSaveDelayed)},
		{"parts, then the whole", newScript(fetchWhole(identifyTestPart(2, lastTestPart)), threeParts, newPartDelivery(4.1, 2, lastTestPart)), nil},
		{"abandoned with a marker", withFault(4, 5, true, newScript(fetchPart(9, 2, http.StatusOK, identifyTestPart(2, 2)), threeParts, marked)), nil},
		{"fetch of a part that nobody had", newScript(fetchPart(9, 3, http.StatusGone, 0), threeParts), nil},
		{"fetch before the delivery", newScript(fetchPart(3, 2, http.StatusNotFound, 0), threeParts), nil},
		{"delivered before it was durable", newScript(fetchPart(9, 2, http.StatusGone, 0), threeParts), expectOne(ClausePartLost)},
		{"acknowledged and lost", newScript(fetchPart(9, 0, http.StatusNotFound, 0)), expectOne(ClausePartLost)},
		{"fetch unanswered", newScript(fetchPart(9, 0, http.StatusServiceUnavailable, 0)), expectOne(ClauseFetchUnanswered)},
		{"closed without a delivered part", newScript(fetchWhole(identifyTestPart(2, 1)), threeParts), expectOne(ClausePartWithdrawn)},
		{"whole of another upload", newScript(fetchWhole(identifyTestPart(7, lastTestPart)), threeParts), expectOne(ClauseWholeDiffers)},
		{"part of another upload", newScript(fetchPart(9, 1, http.StatusOK, identifyTestPart(7, 1))), expectOne(ClausePartConflict)},
		{"fetch gets another part", newScript(fetchPart(9, 1, http.StatusOK, identifyTestPart(2, 0))), expectOne(ClausePartConflict)},
		{"part with two numbers", newScript(func(s *scenario) { s.acknowledgeParts(2, 3, 1) }), expectOne(ClauseRetryRenumbered)},
		{"parts of an earlier segment", newScript(nil, newEarlyEnd(3, 1, 0)), expectOne(ClausePartOutOfOrder)},
		{"parts without a marker", newScript(nil, threeParts, newEarlyEnd(5, 3, 0)), expectOne(ClausePartSkipped)},
		{"abandoned without a marker", withFault(4, 5, true, newScript(nil, threeParts, modifyExchange(marked, func(e *Exchange) { e.Gap = Gap{} }))), expectOne(ClauseWrongGap)},
		{"cut short without a discontinuity", newScript(nil, newPartDelivery(4, 2, 1), newPartDelivery(6.2, 3, lastTestPart)),
			map[Clause]int{ClauseMissingDiscontinuity: 1, ClauseUploadDropped: 1}},
	})
}

func TestTransportJoinsStreamedResponses(t *testing.T) {
	type reply struct {
		offset  int
		body    []byte
		isWhole bool
	}
	whole := generateParts(2, 0, 1, 2, 3, 4)
	altered := slices.Clone(whole)
	altered[150] ^= 1
	for name, testCase := range map[string]struct {
		query    string
		replies  []reply
		expected []Clause
	}{
		"continued inside a part":     {"&offset=0", []reply{{0, whole[:150], false}, {150, whole[150:], true}}, nil},
		"repeated":                    {"&offset=0", []reply{{0, whole[:200], false}, {100, whole[100:], true}}, nil},
		"skipped bytes":               {"&offset=0", []reply{{0, whole[:100], false}, {200, whole[200:300], false}}, []Clause{ClausePartOutOfOrder}},
		"missing part":                {"&offset=0", []reply{{0, generateParts(2, 0, 2), false}}, []Clause{ClausePartOutOfOrder}},
		"missing first part":          {"&offset=0", []reply{{0, generateParts(2, 1), false}}, []Clause{ClausePartOutOfOrder}},
		"altered part":                {"&offset=0", []reply{{0, altered[:200], false}}, []Clause{ClausePartOutOfOrder}},
		"digest of other bytes":       {"&offset=0", []reply{{0, whole[:300], true}}, []Clause{ClauseWrongDigest}},
		"early end without an offset": {"", []reply{{0, whole[:300], false}}, []Clause{ClauseWrongDigest}},
	} {
		recorder := NewRecorder(Options{})
		viewer := recorder.NewViewer(ViewerInfo{ID: 1})
		viewer.RecordExchange(modifyExchange(newPartDelivery(0, 1, lastTestPart), func(e *Exchange) { e.Timing = Timing{} }))
		for _, sent := range testCase.replies {
			request, _ := http.NewRequest(http.MethodGet, "http://"+testServer+"/v1/streams/news/live?after=1&parts=1"+testCase.query, nil)
			response, err := viewer.WrapTransport(roundTripFunc(func(*http.Request) (*http.Response, error) {
				response := &http.Response{
					StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(strings.NewReader(string(sent.body))),
					Header: http.Header{api.HeaderSegment: {"2"}, api.HeaderOffset: {strconv.Itoa(sent.offset)}},
				}
				if sent.isWhole {
					response.Trailer = http.Header{api.HeaderDigest: {api.FormatDigest(sha256.Sum256(whole))}}
				}
				return response, nil
			})).RoundTrip(request)
			requireNoError(t, err)
			_, _ = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		counts := recorder.TakeSuspectCounts()
		maps.DeleteFunc(counts, func(clause Clause, _ int) bool { return strings.HasPrefix(string(clause), "freshness/") })
		if actual := slices.Sorted(maps.Keys(counts)); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: violated clauses = %v, expected %v", name, actual, testCase.expected)
		}
	}
}
