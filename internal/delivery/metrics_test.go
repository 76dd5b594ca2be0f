package delivery

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// ageRecorder records the samples of metrics.segmentAge.
type ageRecorder struct {
	prometheus.Histogram
	samples chan float64
}

func (r ageRecorder) Observe(seconds float64) { r.samples <- seconds }

func recordSegmentAges(service *Service) <-chan float64 {
	samples := make(chan float64, 100)
	service.metrics.segmentAge = ageRecorder{samples: samples}
	return samples
}

func TestLagIncludesStreamedResponses(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		samples := recordSegmentAges(f.servers["a"].Service)
		waitForReply := f.requestParts("", fastLinkBps)
		f.saveParts(partCount)
		if reply := waitForReply(); !reply.isWhole(2, 0) || len(samples) != 1 {
			t.Errorf("sample count = %d, expected 1 for a whole streamed segment", len(samples))
		}
	})
}

func TestLagOfANamedSegmentStartsAtItsRequest(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		session, number := f.joinPlayer(t, shapedStream)
		samples := recordSegmentAges(session.service)
		f.saveParts(2 * partCount)
		time.Sleep(time.Second)
		session.receivedAt = time.Now()
		time.Sleep(time.Second)
		for offset := range uint64(2) {
			requested, err := session.FetchSegment(t.Context(), number+1+offset)
			if err == nil {
				err = session.WriteSegment(t.Context(), httptest.NewRecorder(), requested)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if len(samples) == 0 {
			t.Fatal("sample count = 0, expected a sample for a named segment")
		}
		if seconds := <-samples; seconds < 1 || seconds >= 2 {
			t.Errorf("lag = %v s, expected the 1 s since the request", seconds)
		}
	})
}
