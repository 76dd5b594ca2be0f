package admin

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// recordResponses makes each node that the entry calls repeat its first response, so that only the entry uses CPU time.
func (f *fakeFleet) recordResponses(path string) {
	for id, next := range f.handlers {
		if id == "public" {
			continue
		}
		recorder := httptest.NewRecorder()
		target := path
		if member, _ := f.roster.GetMember(cluster.NodeID(id)); path == pathStreams {
			if target = pathUploads; member.Role == cluster.RoleDirectory {
				target = pathStreams
			}
			target += formatSelection(health.Selection{IncludesAll: true})
		}
		next.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, target, nil))
		defer func() {
			f.handlers[id] = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(recorder.Body.Bytes()) })
		}()
	}
}

func measureCPUTime(run func()) time.Duration {
	readCPUTime := func() time.Duration {
		var resources syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // These arguments are valid.
		return time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
	}
	before := readCPUTime()
	run()
	return readCPUTime() - before
}

// BenchmarkListByViewers reports the latency of full pages while rankings are refreshed, and the CPU time that a
// ranking and a minute of usage cost the directory node that is asked. It has no network. Run it with -benchtime 1x.
func BenchmarkListByViewers(b *testing.B) {
	for _, streamCount := range []int{60_000, 150_000} {
		b.Run(fmt.Sprint("streams=", streamCount), func(b *testing.B) {
			f := newFakeFleet(b, 1200, streamCount)
			f.addMeters(b, streamCount)
			handlers, minute := maps.Clone(f.handlers), time.Now().Truncate(time.Minute)
			f.recordResponses(formatUsagePath(minute))
			b.ReportMetric(measureCPUTime(func() { f.entry.collectUsage(b.Context(), minute) }).Seconds()*1000, "usage-cpu-ms")
			f.handlers = handlers
			b.ReportMetric(measureCPUTime(func() { f.entry.collectOwnStreams(b.Context(), health.Selection{IncludesAll: true}) }).Seconds()*1000, "region-cpu-ms")
			f.recordResponses(pathStreams)
			f.entry.ownStreams.latest = nil
			b.ReportMetric(measureCPUTime(func() { f.entry.rankStreams(b.Context(), nil) }).Seconds()*1000, "ranking-cpu-ms")
			time.Sleep(cacheLifetime)
			peertest.StartService(b, f.entry.RunRanking)
			var latencies []time.Duration
			for startedAt, after := time.Now(), ""; time.Since(startedAt) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
				requestedAt := time.Now()
				after = f.getRankedPage(b, after, 1000).Next
				latencies = append(latencies, time.Since(requestedAt))
			}
			b.ReportMetric(latencies[0].Seconds()*1000, "first-ms")
			latencies = slices.Sorted(slices.Values(latencies[1:]))
			for name, index := range map[string]int{"p50-ms": len(latencies) / 2, "p99-ms": len(latencies) * 99 / 100, "max-ms": len(latencies) - 1} {
				b.ReportMetric(latencies[index].Seconds()*1000, name)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
