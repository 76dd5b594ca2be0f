package telemetry

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Series collects the samples of one process, across its restarts. It is the io.Writer for the
// process's standard output, and is safe for concurrent use.
type Series struct {
	mu      sync.Mutex // Guards the fields below.
	partial []byte     // An incomplete line.
	samples []Sample
}

// Write decodes each complete line of data.
func (s *Series) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.partial = append(s.partial, data...)
	for {
		line, remainder, isComplete := bytes.Cut(s.partial, []byte{'\n'})
		if !isComplete {
			return len(data), nil
		}
		s.partial = remainder
		var sample Sample
		if err := json.Unmarshal(line, &sample); err != nil {
			return 0, fmt.Errorf("decode sample %q: %w", line, err)
		}
		s.samples = append(s.samples, sample)
	}
}

// ListAllSamples returns every sample, in order.
func (s *Series) ListAllSamples() []Sample {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clip(s.samples)
}

// ListSamples returns the samples taken within [from, to), at most one for each second.
func (s *Series) ListSamples(from, to time.Time) []Sample {
	s.mu.Lock()
	defer s.mu.Unlock()
	compareTime := func(sample Sample, instant time.Time) int { return sample.At.Compare(instant) }
	first, _ := slices.BinarySearchFunc(s.samples, from, compareTime)
	end, _ := slices.BinarySearchFunc(s.samples, to, compareTime)
	var samples []Sample
	for _, sample := range s.samples[first:end] {
		// A delayed sample can share its second with the next one, which then takes its counters.
		if last := len(samples) - 1; last >= 0 && samples[last].At.Unix() == sample.At.Unix() {
			sample.CPUTime += samples[last].CPUTime
			sample.ControlBytes += samples[last].ControlBytes
			sample.CopyBytes += samples[last].CopyBytes
			sample.InterRegionCopyBytes += samples[last].InterRegionCopyBytes
			sample.IntercontinentalBytes += samples[last].IntercontinentalBytes
			samples = samples[:last]
		}
		samples = append(samples, sample)
	}
	return samples
}
