//go:build !race

package delivery

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// discardingWriter allocates nothing.
type discardingWriter struct {
	header http.Header
	status int
}

func (w *discardingWriter) Header() http.Header              { return w.header }
func (w *discardingWriter) WriteHeader(status int)           { w.status = status }
func (w *discardingWriter) Write(body []byte) (int, error)   { return len(body), nil }
func (w *discardingWriter) SetWriteDeadline(time.Time) error { return nil }

// measureAllocations returns the mean allocations of server a for one of urls.
func (f *fixture) measureAllocations(urls []string, expectedStatus int) (count float64, byteCount uint64) {
	var requests []*http.Request
	for _, url := range urls {
		request := httptest.NewRequest(http.MethodGet, url, nil)
		request.SetPathValue("stream", testStream)
		request.Header.Set(api.HeaderTransfer, "time=130, size=1500")
		requests = append(requests, request)
	}
	writer := &discardingWriter{header: http.Header{}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	count = testing.AllocsPerRun(len(requests)-1, func() {
		clear(writer.header)
		writer.status = http.StatusOK
		if f.servers["a"].handleLive(writer, requests[0]); writer.status != expectedStatus {
			f.t.Fatalf("status = %d, expected %d", writer.status, expectedStatus)
		}
		requests = requests[1:]
	})
	runtime.ReadMemStats(&after)
	return count, (after.TotalAlloc - before.TotalAlloc) / uint64(len(urls))
}

func TestDeliveryAndRefusalAllocateLittle(t *testing.T) {
	runScenarioWithCapacity(t, 25e9, func(t *testing.T, f *fixture) {
		links := f.joinViewers("a", 1000)
		f.saveSegment(testStream, testBitrateBps)
		if count, byteCount := f.measureAllocations(links, http.StatusOK); count > 10 || byteCount > 700 {
			t.Errorf("a delivery has %v allocations of %d bytes, expected at most 10 of 700", count, byteCount)
		}
		f.hasWaitingViewers.Store(true)
		for index := range links {
			links[index] = formatJoinURL("a")
		}
		if count, _ := f.measureAllocations(links, http.StatusServiceUnavailable); count > 14 {
			t.Errorf("a refusal has %v allocations, expected at most 14", count)
		}
	})
}
