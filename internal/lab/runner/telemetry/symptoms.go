package telemetry

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const maxFormattedCounts = 3

// Symptoms holds what a worker has seen go wrong. Only the progress lines use it.
type Symptoms struct {
	// Suspects is history.Recorder.TakeSuspectCounts.
	Suspects Counts `json:",omitempty"`
	// Retries is by cause, and FailedRequests by node.
	Retries        Counts        `json:",omitempty"`
	FailedRequests Counts        `json:",omitempty"`
	MaxScheduleLag time.Duration `json:",omitempty"`
}

// AddSymptoms accumulates other.
func (s *Symptoms) AddSymptoms(other Symptoms) {
	s.Suspects.addCounts(other.Suspects)
	s.Retries.addCounts(other.Retries)
	s.FailedRequests.addCounts(other.FailedRequests)
	s.MaxScheduleLag = max(s.MaxScheduleLag, other.MaxScheduleLag)
}

// Counts counts events by name. The zero value is empty.
type Counts map[string]int

// AddCount adds count events of name.
func (c *Counts) AddCount(name string, count int) {
	if *c == nil {
		*c = make(Counts)
	}
	(*c)[name] += count
}

func (c *Counts) addCounts(other Counts) {
	for name, count := range other {
		c.AddCount(name, count)
	}
}

// FormatLargest lists the most frequent names with their counts.
func (c *Counts) FormatLargest() string {
	counts := *c
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	names = names[:min(len(names), maxFormattedCounts)]
	for index, name := range names {
		names[index] = fmt.Sprintf("%d x %s", counts[name], name)
	}
	return strings.Join(names, ", ")
}
