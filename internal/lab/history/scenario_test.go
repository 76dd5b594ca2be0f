package history

import (
	"bytes"
	"maps"
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

const testStream, testServer, otherServer, testDirectory = "news", "server:1", "server:2", "directory:1"

// getTime returns the instant seconds after the start of a scenario.
func getTime(seconds float64) time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

// scenario scripts a history. Publishers, viewers and fetchers use separate recorders, which may
// be one and the same.
type scenario struct {
	publisher, viewers, fetcher *Recorder
	viewerCount                 uint64
	options                     CheckOptions
}

func (s *scenario) acknowledgeUpload(seconds float64, broadcastID string, index, number uint64) {
	s.publisher.RecordUpload(Upload{
		Timing: Timing{SentAt: getTime(seconds - 0.2), FinishedAt: getTime(seconds)}, Stream: testStream, BroadcastID: broadcastID,
		Index: index, Content: Content(number), Status: http.StatusCreated, Number: number,
	})
}

// publishSegments acknowledges each number n in 1..count at second 2n.
func (s *scenario) publishSegments(count uint64) {
	for number := uint64(1); number <= count; number++ {
		s.acknowledgeUpload(float64(2*number), "first", number-1, number)
	}
}

func (s *scenario) fetchSegment(seconds float64, number uint64, status int, content Content) {
	s.fetcher.RecordFetch(Fetch{Stream: testStream, Number: number, StartedAt: getTime(seconds), Status: status, Content: content})
}

// watchStream records exchanges for a new viewer that leaves at closeSeconds. After a delivery, it
// asks the same server again at once.
func (s *scenario) watchStream(info ViewerInfo, closeSeconds float64, exchanges ...Exchange) {
	s.viewerCount++
	info.ID = s.viewerCount
	viewer := s.viewers.NewViewer(info)
	for index, exchange := range exchanges {
		if index > 0 && exchange.Kind == KindLive && exchanges[index-1].Status == http.StatusOK && exchanges[index-1].Host == exchange.Host {
			exchange.SentAt = exchanges[index-1].FinishedAt
		}
		viewer.RecordExchange(exchange)
	}
	viewer.closeAt(getTime(closeSeconds))
}

func newResponse(seconds float64, status int) Exchange {
	timing := Timing{SentAt: getTime(seconds - 0.05), HeadersAt: getTime(seconds), LastByteAt: getTime(seconds), FinishedAt: getTime(seconds)}
	if status == 0 {
		timing.HeadersAt, timing.LastByteAt = time.Time{}, time.Time{}
	}
	return Exchange{Timing: timing, Stream: testStream, Host: testServer, Status: status, HasRetryHint: true}
}

func newRefusal(seconds float64, problem api.ProblemType) Exchange {
	return modifyExchange(newResponse(seconds, http.StatusServiceUnavailable), func(e *Exchange) { e.Problem = problem })
}

func newDelivery(seconds float64, number uint64) Exchange {
	exchange := newResponse(seconds, http.StatusOK)
	exchange.Number, exchange.Content = number, Content(number)
	return exchange
}

func newSkip(seconds float64, firstSkipped, number uint64) Exchange {
	exchange := newDelivery(seconds, number)
	exchange.Gap, exchange.Discontinuity = Gap{First: firstSkipped, Last: number - 1}, true
	return exchange
}

// setHeadersTime moves the request and the headers of exchange to seconds.
func setHeadersTime(seconds float64, exchange Exchange) Exchange {
	exchange.SentAt, exchange.HeadersAt = getTime(seconds-0.05), getTime(seconds)
	return exchange
}

// truncateBody makes the body of delivery start at headersSeconds, and never complete.
func truncateBody(headersSeconds float64, delivery Exchange) Exchange {
	delivery.Status = 0
	return setHeadersTime(headersSeconds, delivery)
}

func setHost(host string, exchange Exchange) Exchange {
	exchange.Host = host
	return exchange
}

func modifyExchange(exchange Exchange, modify func(*Exchange)) Exchange {
	modify(&exchange)
	return exchange
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mergeRecorder(t testing.TB, checker *Checker, recorder *Recorder, isLocal func(string) bool) (summaryBytes int) {
	t.Helper()
	var buffer bytes.Buffer
	requireNoError(t, recorder.WriteSummary(&buffer, isLocal))
	summaryBytes = buffer.Len()
	requireNoError(t, checker.ReadSummary(&buffer))
	return summaryBytes
}

type scenarioTest struct {
	name     string
	script   func(*scenario)
	expected map[Clause]int
}

// runScenarios requires the same verdict from every path that a history can take to a Checker.
func runScenarios(t *testing.T, tests []scenarioTest) {
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			var log bytes.Buffer
			recorder := NewRecorder(Options{Log: &log})
			single := scenario{publisher: recorder, viewers: recorder, fetcher: recorder}
			test.script(&single)
			split := scenario{publisher: NewRecorder(Options{}), viewers: NewRecorder(Options{}), fetcher: NewRecorder(Options{})}
			test.script(&split)

			checkers := map[string]*Checker{"local": NewChecker(), "log": NewChecker(), "merged": NewChecker(), "merged twice": NewChecker()}
			mergeRecorder(t, checkers["local"], recorder, func(string) bool { return true })
			requireNoError(t, recorder.FlushLog())
			requireNoError(t, checkers["log"].ReplayLog(&log))
			for _, recorder := range []*Recorder{split.fetcher, split.viewers, split.publisher} {
				mergeRecorder(t, checkers["merged"], recorder, nil)
			}
			var merged bytes.Buffer
			requireNoError(t, checkers["merged"].WriteSummary(&merged, 0))
			requireNoError(t, checkers["merged twice"].ReadSummary(&merged))

			for name, checker := range checkers {
				if result := checker.CheckPromises(single.options); !maps.Equal(result.ViolationCounts, test.expected) {
					t.Errorf("%s: violations = %v, expected %v; samples %+v", name, result.ViolationCounts, test.expected, result.Violations)
				}
			}
		})
	}
}
