package history

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestEachRenditionIsCheckedAcrossSwitches(t *testing.T) {
	low, lowest := NameRendition(testStream, "low"), NameRendition(testStream, "lowest")
	contents := map[string]Content{testStream: 0, low: 100, lowest: 200}
	deliver := func(number uint64, requested, served string) Exchange {
		exchange := newDelivery(float64(2*number)+0.3, number)
		exchange.Stream, exchange.ServedRendition, exchange.Content = requested, served, contents[served]+Content(number)
		return exchange
	}
	watch := func(closeSeconds float64, exchanges ...Exchange) func(*scenario) {
		return func(s *scenario) {
			for name, base := range contents {
				for number := uint64(1); number <= 10; number++ {
					s.publisher.RecordUpload(Upload{
						Timing: Timing{SentAt: getTime(float64(2*number) - 0.2), FinishedAt: getTime(float64(2 * number))}, Stream: name,
						BroadcastID: "first", Index: number - 1, Content: base + Content(number), Status: http.StatusCreated, Number: number,
					})
				}
			}
			s.watchStream(ViewerInfo{}, closeSeconds, exchanges...)
		}
	}
	first := deliver(1, testStream, testStream)
	runScenarios(t, []scenarioTest{
		{"switches", watch(7, first, deliver(2, low, low), deliver(3, testStream, testStream)), nil},
		{"denied rise", watch(7, first, deliver(2, low, low), deliver(3, testStream, low)), nil},
		{"third rendition", watch(5, first, deliver(2, low, lowest)), expectOne(ClauseContentConflict)},
		{"repeat at a switch", watch(3, first, deliver(1, low, low)), expectOne(ClauseNotIncreasing)},
		{"silence after a switch", watch(14, first, deliver(2, low, low)), expectOne(ClauseLate)},
	})
}

func TestRequestNamesItsRendition(t *testing.T) {
	for target, expected := range map[string]string{
		"/v1/streams/a/live?after_rendition=x&rendition=low": "a/low", "/v1/streams/a/live?rendition=low&after=1": "a/low",
		"/v1/streams/a/live?after_rendition=low": "a", "/v1/streams/a/live?rendition=source": "a", "/hls/a/s/t/1/r/low~7.ts": "a/low",
	} {
		if actual, _ := parseRequest(httptest.NewRequest(http.MethodGet, target, nil)); actual.Stream != expected {
			t.Errorf("stream of %s = %q, expected %q", target, actual.Stream, expected)
		}
	}
}
