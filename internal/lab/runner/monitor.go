package runner

import (
	"context"
	"fmt"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	progressInterval = 5 * time.Second
	// sampleDelay is when, after a whole second, every process has sent its sample of that second.
	sampleDelay = 700 * time.Millisecond
)

// monitor prints the progress of a host and samples the raid stream.
type monitor struct {
	host *host

	mu   sync.Mutex // Guards raid and the progress output.
	raid result.RaidSample
}

func (m *monitor) printEvent(description string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	fmt.Fprintf(m.host.options.Progress, "%6.1f s  %s\n", m.host.clock.GetElapsed().Seconds(), description)
}

// sampleRaidStream queries the admin API each second, on the first host only. A second in which
// no directory node answers has no sample.
func (m *monitor) sampleRaidStream(ctx context.Context) []result.RaidSample {
	h, scenario := m.host, m.host.plan.Scenario
	stream := scenario.FindRaidStream()
	if stream == workload.None || h.options.HostIndex != 0 {
		return nil
	}
	var samples []result.RaidSample
	for at := time.Second; at <= scenario.Duration && h.clock.SleepUntil(ctx, at); at = h.clock.GetElapsed().Truncate(time.Second) + time.Second {
		status, err := h.controller.getStream(ctx, scenario.Streams[stream].Name)
		if err != nil {
			continue
		}
		sample := result.RaidSample{Second: int(at/time.Second) - 1, ReplicaCount: len(status.Replicas)}
		for _, replica := range status.Replicas {
			sample.ViewerCount += replica.ViewerCount
		}
		samples = append(samples, sample)
		m.mu.Lock()
		m.raid = sample
		m.mu.Unlock()
	}
	return samples
}

// printProgress prints the load of this host's processes until the load ends.
func (m *monitor) printProgress(ctx context.Context) {
	h := m.host
	m.printEvent(fmt.Sprintf("%d workers; the measured period of %v starts at %s",
		len(h.workers), h.plan.Scenario.Duration, h.clock.ConvertToTime(0).Format(time.TimeOnly)))
	// telemetry.SampleHost reports a failure to read the counters.
	previousTotals, _ := telemetry.ReadHostTotals()
	previousAt := time.Now()
	first := h.plan.Timeline.LoadStart.Truncate(progressInterval)
	for at := first; at <= h.plan.Scenario.Duration && h.clock.SleepUntil(ctx, at+sampleDelay); at += progressInterval {
		progress := h.sumSamples(h.clock.ConvertToTime(at + time.Second))
		totals, _ := telemetry.ReadHostTotals()
		seconds := time.Since(previousAt).Seconds()
		progress.hostRates.AddScaled(totals, 1/seconds)
		progress.hostRates.AddScaled(previousTotals, -1/seconds)
		previousTotals, previousAt = totals, time.Now()
		m.mu.Lock()
		progress.raid = m.raid
		m.mu.Unlock()
		m.printEvent(progress.formatLine())
	}
}
