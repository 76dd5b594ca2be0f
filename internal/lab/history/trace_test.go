package history

import (
	"net/http"
	"testing"
)

func TestLateViewerKeepsItsLastExchangesAcrossMerge(t *testing.T) {
	script := scenario{publisher: NewRecorder(Options{}), viewers: NewRecorder(Options{})}
	script.publishSegments(20)
	var exchanges []Exchange
	for number := uint64(1); number <= 10; number++ {
		exchanges = append(exchanges, newDelivery(float64(2*number)+0.2, number))
	}
	exchanges = append(exchanges, newResponse(24, 0), setHost(testDirectory, newResponse(25, http.StatusTemporaryRedirect)), newDelivery(29, 11))
	script.watchStream(ViewerInfo{}, 29, exchanges...)
	checker := NewChecker()
	mergeRecorder(t, checker, script.viewers, nil)
	mergeRecorder(t, checker, script.publisher, nil)

	violations := checker.CheckPromises(CheckOptions{Faults: []Fault{{Kind: FaultStop, Hosts: []string{testServer}, Start: getTime(21), End: getTime(21)}}}).Violations
	if len(violations) != 1 || len(violations[0].Exchanges) != traceLength {
		t.Fatalf("violations = %+v, expected one with %d exchanges", violations, traceLength)
	}
	for index, expected := range map[int]string{
		traceLength - 3: "20.200 to 24.000 s, server:1: status 0",
		traceLength - 1: "28.950 to 29.000 s, server:1: status 200, segment 11 from 29.000 s",
	} {
		if actual := violations[0].Exchanges[index].Format(getTime(0)); actual != expected {
			t.Errorf("exchange %d = %q, expected %q", index, actual, expected)
		}
	}
}
