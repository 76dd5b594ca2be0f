package history

import (
	"bytes"
	"maps"
	"net/http"
	"testing"
	"time"
)

const testStream = "news"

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
		Timing: Timing{FinishedAt: getTime(seconds)}, Stream: testStream, BroadcastID: broadcastID,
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

func (s *scenario) addFault(start, end float64, isOutage bool) {
	s.options.Faults = append(s.options.Faults, Interval{Start: getTime(start), End: getTime(end), IsOutage: isOutage})
}

// watchStream records exchanges for a new viewer that leaves at closeSeconds.
func (s *scenario) watchStream(info ViewerInfo, closeSeconds float64, exchanges ...Exchange) {
	s.viewerCount++
	info.ID = s.viewerCount
	viewer := s.viewers.NewViewer(info)
	for _, exchange := range exchanges {
		viewer.RecordExchange(exchange)
	}
	viewer.closeAt(getTime(closeSeconds))
}

func newResponse(seconds float64, status int) Exchange {
	timing := Timing{SentAt: getTime(seconds - 0.05), FinishedAt: getTime(seconds)}
	return Exchange{Timing: timing, Stream: testStream, Status: status, HasRetryHint: true}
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

func newMarker(seconds float64, first, last uint64) Exchange {
	exchange := newResponse(seconds, 0)
	exchange.IsMarker, exchange.Gap = true, Gap{First: first, Last: last}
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
			requireNoError(t, checkers["merged"].WriteSummary(&merged))
			requireNoError(t, checkers["merged twice"].ReadSummary(&merged))

			for name, checker := range checkers {
				if result := checker.CheckPromises(single.options); !maps.Equal(result.ViolationCounts, test.expected) {
					t.Errorf("%s: violations = %v, expected %v; samples %+v", name, result.ViolationCounts, test.expected, result.Violations)
				}
			}
		})
	}
}
