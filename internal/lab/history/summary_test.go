package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestClockErrorRelaxesFreshnessAndWitnessSurvivesMerge(t *testing.T) {
	script := scenario{publisher: NewRecorder(Options{}), viewers: NewRecorder(Options{})}
	newWatchScript(10.2, newDelivery(2.2, 1), newDelivery(10.2, 2))(&script)
	checker := NewChecker()
	mergeRecorder(t, checker, script.publisher, nil)
	mergeRecorder(t, checker, script.viewers, nil)
	if result := checker.CheckPromises(CheckOptions{ClockError: 250 * time.Millisecond}); result.ViolationCount != 0 {
		t.Errorf("violations with a clock error of 250 ms = %+v, expected none", result.Violations)
	}
	result := checker.CheckPromises(CheckOptions{ClockError: 150 * time.Millisecond})
	if len(result.Violations) != 1 || result.Violations[0].ViewerID != 1 || result.Violations[0].Number != 2 {
		t.Errorf("violations with a clock error of 150 ms = %+v, expected viewer 1 at number 2", result.Violations)
	}
	if expected := (Totals{DeliveryCount: 2, AcknowledgementCount: 10, MaxLag: 6200 * time.Millisecond}); result.Totals != expected {
		t.Errorf("totals = %+v, expected %+v", result.Totals, expected)
	}
}

func TestDamagedInputIsRejected(t *testing.T) {
	script := scenario{publisher: NewRecorder(Options{})}
	script.publishSegments(10)
	var buffer bytes.Buffer
	requireNoError(t, script.publisher.WriteSummary(&buffer, nil))
	for length := range buffer.Len() {
		if err := NewChecker().ReadSummary(bytes.NewReader(buffer.Bytes()[:length])); err == nil {
			t.Errorf("ReadSummary accepted the first %d of %d bytes", length, buffer.Len())
		}
	}
	for _, log := range []string{"{}", `{"upload":`, `{"unknown":1}`, `{"exchange":{}}`} {
		if err := NewChecker().ReplayLog(strings.NewReader(log)); err == nil {
			t.Errorf("ReplayLog accepted %q", log)
		}
	}
}

// TestWorkerSummaryFitsFullScaleBudget builds one of 1,000 workers: 60 streams of its own, and
// viewers of 100 streams that it shares with other workers.
func TestWorkerSummaryFitsFullScaleBudget(t *testing.T) {
	const segmentCount, budgetBytes = 105, 30 << 20 / 1000
	random := rand.New(rand.NewPCG(1, 2))
	recorder := NewRecorder(Options{})
	for streamIndex := range 160 {
		stream, series, phase := fmt.Sprintf("shared-%d", streamIndex), Content(random.Uint32())<<32, 2*random.Float64()
		if streamIndex >= 100 {
			stream = fmt.Sprintf("local-%d", streamIndex)
		}
		for range 3 {
			viewer := recorder.NewViewer(ViewerInfo{ID: random.Uint64()})
			for number := uint64(1); number <= segmentCount; number++ {
				delivery := newDelivery(phase+float64(2*number)+0.15+0.5*random.Float64(), number)
				delivery.Stream, delivery.Content = stream, series+Content(number)
				viewer.RecordExchange(delivery)
			}
			viewer.closeAt(getTime(2*segmentCount + 3))
		}
	}
	checker := NewChecker()
	summaryBytes := mergeRecorder(t, checker, recorder, func(stream string) bool { return strings.HasPrefix(stream, "local") })
	t.Logf("summary has %d bytes", summaryBytes)
	if summaryBytes > budgetBytes {
		t.Errorf("summary has %d bytes, expected at most %d", summaryBytes, budgetBytes)
	}
	if result := checker.CheckPromises(CheckOptions{}); result.ViolationCount != 0 || result.DeliveryCount != 160*3*segmentCount {
		t.Errorf("result = %+v, expected all deliveries and no violation", result)
	}
}
