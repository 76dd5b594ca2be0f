package history

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

const maxSamplesPerClause = 10

// CheckOptions holds what the checker knows besides the history.
type CheckOptions struct {
	Faults []Fault
	// ClockError bounds the difference between the clocks of any two recorders. Time limits that
	// span two recorders are relaxed by it.
	ClockError time.Duration
}

// Result is the verdict on a history.
type Result struct {
	Totals
	// ViolationCount is the sum of ViolationCounts. The freshness clauses count a segment once
	// for all viewers that waited for it at the same server.
	ViolationCount  int            `json:"violation_count"`
	ViolationCounts map[Clause]int `json:"violation_counts"`
	// CountsBySource and CountsByServer divide ViolationCount by Violation.Source and by the viewer's server.
	// Violations with the same clause, second, stream and servers count for one source.
	CountsBySource map[string]int `json:"-"`
	CountsByServer map[string]int `json:"-"`
	// Violations holds the earliest samples of each clause, ascending by time.
	Violations []Violation `json:"violations"`
	// ExcusedCounts counts the failures that CheckOptions.Faults excuse.
	ExcusedCounts map[Clause]int `json:"excused_counts"`
	// ExcusedViolationCount is the sum of ExcusedCounts.
	ExcusedViolationCount int `json:"excused_violation_count"`
	// UndecidedCount counts the failures that a fault excuses only if it has touched a stream or a server that the history does not name.
	UndecidedCount int `json:"undecided_count"`
	// DroppedViewerCount counts interruptions of admitted viewers that no fault excuses.
	DroppedViewerCount      int `json:"dropped_viewer_count"`
	RefusalWithoutHintCount int `json:"refusal_without_hint_count"`
}

// Checker merges the histories of several processes. It is not safe for concurrent use.
type Checker struct {
	state *state
}

// NewChecker returns an empty Checker.
func NewChecker() *Checker { return &Checker{state: newState()} }

// ReadSummary adds the output of one WriteSummary. After an error the Checker is incomplete.
func (c *Checker) ReadSummary(reader io.Reader) error { return c.ReadSummaryFrom(reader, "") }

// ReadSummaryFrom is ReadSummary, and sets Violation.Source of the summary's samples.
func (c *Checker) ReadSummaryFrom(reader io.Reader, source string) error {
	added, err := decodeSummary(reader)
	if err == nil {
		for _, sample := range added.failures.rankSamples() {
			sample.Source = source
		}
		err = c.state.mergeSummary(added)
	}
	if err != nil {
		return fmt.Errorf("read history summary: %w", err)
	}
	return nil
}

// WriteSummary writes the merged history as one summary, for a further merge. Above maxBytes it omits
// the evidence of some samples. It omits nothing that the verdict depends on, so it can exceed maxBytes.
func (c *Checker) WriteSummary(writer io.Writer, maxBytes int) error {
	built := c.state.buildSummary(nil)
	for samples := built.failures.rankSamples(); ; {
		var encoded bytes.Buffer
		if err := built.encodeTo(&encoded); err != nil {
			return err
		}
		if encoded.Len() <= maxBytes || len(samples) <= minEvidenceCount {
			_, err := encoded.WriteTo(writer)
			return err
		}
		keptCount := max(len(samples)*maxBytes/encoded.Len()*3/4, minEvidenceCount)
		for _, sample := range samples[keptCount:] {
			sample.omitEvidence()
		}
		samples = samples[:keptCount]
	}
}

// CheckPromises validates the merged history. It does not modify it.
func (c *Checker) CheckPromises(options CheckOptions) Result {
	checked := newAggregates()
	checked.mergeAggregates(c.state.aggregates)
	for _, name := range slices.Sorted(maps.Keys(c.state.streams)) {
		checked.validateStream(name, c.state.streams[name], options.ClockError)
	}
	checked.validateWaits(options)
	checked.validateOverload()

	result := Result{Totals: checked.Totals, ViolationCounts: make(map[Clause]int), ExcusedCounts: make(map[Clause]int)}
	result.CountsBySource, result.CountsByServer = make(map[string]int), make(map[string]int)
	sampleCounts := make(map[Clause]int)
	for _, key := range slices.SortedFunc(maps.Keys(checked.Findings), compareFindingKeys) {
		finding := checked.Findings[key]
		if options.isExcused(key, false) {
			result.ExcusedCounts[key.Clause] += finding.Count
			result.ExcusedViolationCount += finding.Count
			continue
		}
		if options.isExcused(key, true) {
			result.UndecidedCount += finding.Count
			continue
		}
		result.ViolationCount += finding.Count
		result.ViolationCounts[key.Clause] += finding.Count
		result.CountsBySource[finding.Sample.Source] += finding.Count
		result.CountsByServer[key.Scope.Server] += finding.Count
		if sampleCounts[key.Clause]++; sampleCounts[key.Clause] <= maxSamplesPerClause {
			result.Violations = append(result.Violations, finding.Sample)
		}
	}
	result.DroppedViewerCount = result.ViolationCounts[ClauseDropped]
	result.RefusalWithoutHintCount = result.ViolationCounts[ClauseMissingRetryHint]
	return result
}

func (o CheckOptions) isExcused(key findingKey, assumesTouched bool) bool {
	return slices.ContainsFunc(o.Faults, func(fault Fault) bool {
		return fault.overlapsSecond(key.Second, o.ClockError) && fault.excusesFinding(key, assumesTouched)
	})
}
