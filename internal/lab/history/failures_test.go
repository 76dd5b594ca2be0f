package history

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"testing"
)

// recordCollapse records one of 256 hosts, on which 3,000 viewers of 270 streams each lose their
// server, are late and skip segments. One of them then also gets a duplicate.
func recordCollapse() (*Recorder, CheckOptions) {
	const streamCount, serverCount, viewerCount, segmentCount = 270, 1200, 3000, 30
	random := rand.New(rand.NewPCG(1, 2))
	recorder := NewRecorder(Options{})
	getServer := func(index int) string { return fmt.Sprintf("host%d:%d", index%256, 10000+index%serverCount/256*4) }
	for stream := range streamCount {
		for number := uint64(1); number <= segmentCount; number++ {
			recorder.RecordUpload(Upload{
				Timing: Timing{SentAt: getTime(float64(2 * number)), FinishedAt: getTime(float64(2 * number))},
				Stream: fmt.Sprint("stream-", stream), Index: number, Content: Content(number), Status: http.StatusCreated, Number: number,
			})
		}
		recorder.RecordFetch(Fetch{Stream: fmt.Sprint("stream-", stream), Number: 1, StartedAt: getTime(9), Status: http.StatusNotFound})
	}
	for index := range viewerCount {
		stream, number := random.IntN(streamCount), 1+random.Uint64N(segmentCount-10)
		at, server := float64(2*number)+random.Float64(), 4*stream+random.IntN(5)
		viewer := recorder.NewViewer(ViewerInfo{ID: 1 + random.Uint64N(4_000_000)})
		exchanges := []Exchange{newDelivery(at, number), newResponse(at+3+random.Float64(), 0), newSkip(at+9+random.Float64(), number+1, number+4)}
		exchanges[1].SentAt = exchanges[0].FinishedAt
		if index == viewerCount/2 {
			exchanges = append(exchanges, newDelivery(at+10, number+4))
		}
		for step, exchange := range exchanges {
			exchange.Stream, exchange.Host = fmt.Sprint("stream-", stream), getServer(server+step/2)
			viewer.RecordExchange(exchange)
		}
		viewer.closeAt(getTime(at + 10))
	}
	fault := Fault{Kind: FaultStop, Start: getTime(15), End: getTime(25), Streams: map[string][]string{"stream-200": nil}}
	for server := range serverCount / 3 {
		fault.Hosts = append(fault.Hosts, getServer(server))
	}
	return recorder, CheckOptions{Faults: []Fault{fault}}
}

func TestSummaryOfACollapseFitsItsLimitAndKeepsTheVerdict(t *testing.T) {
	const maxBytes = 24 << 20 / 256
	recorder, options := recordCollapse()
	expected := (&Checker{state: recorder.state}).CheckPromises(options)
	if expected.ViolationCount < 6000 || expected.ExcusedViolationCount == 0 {
		t.Fatalf("history has violations %v and excused ones %v, expected over 6000 and some", expected.ViolationCounts, expected.ExcusedCounts)
	}
	host, merged := NewChecker(), NewChecker()
	completeBytes := mergeRecorder(t, host, recorder, func(stream string) bool { return len(stream) > len("stream-99") })
	var buffer bytes.Buffer
	requireNoError(t, host.WriteSummary(&buffer, maxBytes))
	t.Logf("%d violations take %d bytes, or %d with all evidence", expected.ViolationCount, buffer.Len(), completeBytes)
	if buffer.Len() > maxBytes || completeBytes <= maxBytes {
		t.Errorf("summary has %d bytes and %d with all evidence, expected the limit of %d between them", buffer.Len(), completeBytes, maxBytes)
	}
	requireNoError(t, merged.ReadSummary(&buffer))
	actual := merged.CheckPromises(options)
	if !maps.Equal(actual.ViolationCounts, expected.ViolationCounts) || !maps.Equal(actual.ExcusedCounts, expected.ExcusedCounts) {
		t.Errorf("violations = %v, excused = %v; expected %v and %v", actual.ViolationCounts, actual.ExcusedCounts, expected.ViolationCounts, expected.ExcusedCounts)
	}
	findDuplicate := func(result Result) Violation {
		return result.Violations[slices.IndexFunc(result.Violations, func(sample Violation) bool { return sample.Clause == ClauseNotIncreasing })]
	}
	expectedSample := findDuplicate(expected)
	expectedSample.At = newInstant(expectedSample.At).toTime()
	if actualSample := findDuplicate(actual); !reflect.DeepEqual(actualSample, expectedSample) {
		t.Errorf("sample of the only duplicate = %+v, expected %+v", actualSample, expectedSample)
	}
}
