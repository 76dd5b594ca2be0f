package segmentlog_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

// BenchmarkAppend appends 1.5 MB entries open-loop to the disk that holds TMPDIR. Latency counts
// from the scheduled start. Use a fixed count, for example -benchtime 1500x.
func BenchmarkAppend(b *testing.B) {
	const bodySize, retainedEntryCount = 1_500_000, 1000
	for _, appendsPerSecond := range []int{50, 500} {
		b.Run(fmt.Sprintf("rate=%d", appendsPerSecond), func(b *testing.B) {
			log := openLog(b, b.TempDir(), segmentlog.Options{})
			template := makeEntry(0, bodySize)
			latencies := make([]time.Duration, b.N)
			var appenders sync.WaitGroup
			b.SetBytes(bodySize)
			b.ResetTimer()
			startedAt := time.Now()
			for index := range b.N {
				scheduledAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(appendsPerSecond))
				time.Sleep(time.Until(scheduledAt))
				appenders.Go(func() {
					entry := template
					entry.Number = uint64(index + retainedEntryCount)
					if err := log.AppendEntries(entry); err != nil {
						b.Error(err)
					}
					latencies[index] = time.Since(scheduledAt)
					entry.Number -= retainedEntryCount
					log.DeleteEntry(entry.Key)
				})
			}
			appenders.Wait()
			slices.Sort(latencies)
			b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
