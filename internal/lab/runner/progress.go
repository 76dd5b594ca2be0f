package runner

import (
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
)

// progress describes one host during one progressInterval.
type progress struct {
	// latest sums the samples of the last second, and total those of the interval.
	latest, total          telemetry.Load
	symptoms               telemetry.Symptoms
	nodeCores, workerCores float64
	busiestProcess         result.ProcessUsage
	crashCounts            telemetry.Counts
	hostRates              telemetry.HostSample
	raid                   result.RaidSample
}

// sumSamples returns what the processes have reported for the interval that ends at to.
func (h *host) sumSamples(to time.Time) *progress {
	p := &progress{}
	for _, supervised := range h.processes {
		samples := supervised.series.ListSamples(to.Add(-progressInterval), to)
		for _, sample := range samples {
			p.total.AddLoad(sample.Load)
			p.symptoms.AddSymptoms(sample.Symptoms)
			if to.Sub(sample.At) <= time.Second {
				p.latest.AddLoad(sample.Load)
			}
		}
		usage := supervised.summarizeUsage(h.options.HostIndex, samples, progressInterval)
		if supervised.role == result.RoleWorker {
			p.workerCores += usage.MeanCores
		} else {
			p.nodeCores += usage.MeanCores
		}
		if usage.MeanCores >= p.busiestProcess.MeanCores {
			p.busiestProcess = usage
		}
		for range supervised.listCrashes() {
			p.crashCounts.AddCount(supervised.name, 1)
		}
	}
	return p
}

// formatLine omits each list of failures that is empty. The package comment describes the fields.
func (p *progress) formatLine() string {
	seconds, rates := progressInterval.Seconds(), p.hostRates
	line := fmt.Sprintf("%d viewers, %d joining; %.0f deliveries/s, %.0f uploads/s, %d retries; %d replicas; raid %d on %d; busiest %.0f%%; ",
		p.latest.ViewerCount, p.latest.WaitingViewerCount, float64(p.total.DeliveryCount)/seconds, float64(p.total.UploadCount)/seconds,
		p.total.RetryCount, p.latest.ReplicaCount, p.raid.ViewerCount, p.raid.ReplicaCount, 100*p.latest.ReservedShare)
	line += fmt.Sprintf("cores %.1f nodes, %.1f load, %.1f host, %.1f stolen, %.1f %s; lag %d ms; ", p.nodeCores, p.workerCores,
		rates.BusyCores, rates.StolenCores, p.busiestProcess.MeanCores, p.busiestProcess.ID, p.symptoms.MaxScheduleLag.Milliseconds())
	line += fmt.Sprintf("packets/s %.0f sent, %.0f retransmitted, %.0f dropped, %.0f overflowed",
		rates.SentPacketCount, rates.RetransmitCount, rates.DropCount, rates.ListenOverflowCount)
	appendCounts := func(label string, counts telemetry.Counts) {
		if len(counts) > 0 {
			line += fmt.Sprintf(" | %s: %s", label, counts.FormatLargest())
		}
	}
	appendCounts("CRASHED", p.crashCounts)
	appendCounts("SUSPECT", p.symptoms.Suspects)
	appendCounts("retries", p.symptoms.Retries)
	appendCounts("failed at", p.symptoms.FailedRequests)
	return line
}
