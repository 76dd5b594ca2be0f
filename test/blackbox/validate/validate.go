package validate

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// Finding is one exchange that fails a check.
type Finding struct {
	// Check is "group/name". The group "target" holds performance targets; the others are promises.
	Check    string
	Exchange *history.Exchange
	Message  string
}

// ClientCounts splits a count by the kind of client.
type ClientCounts struct{ Stock, Go int }

func (c ClientCounts) addExchange(e *history.Exchange) ClientCounts {
	if e.UsesGoClient {
		c.Go++
	} else {
		c.Stock++
	}
	return c
}

// Report is the verdict on a history.
type Report struct {
	Findings []Finding
	// EvaluationCounts says how often each check applied, so that a vacuous pass is visible.
	EvaluationCounts map[string]ClientCounts
	// ExcusedCounts says how often each check failed under a fault that excuses it.
	ExcusedCounts map[string]int
	// AcknowledgementLags and DeliveryLags hold, by stream, the times from the encoder's completion of a
	// segment to its acknowledgement, and to its last byte at each prompt viewer on an unlimited link.
	AcknowledgementLags, DeliveryLags map[string][]time.Duration
}

// ValidateHistory runs all checks.
func ValidateHistory(record *history.History) *Report {
	v := newValidator(record)
	v.validateContent()
	v.validateUploads()
	v.validateRetries()
	v.validateBroadcastChanges()
	v.validateFetches()
	v.validateResponses()
	v.validateIsolation()
	v.validateTakedowns()
	v.validateParts()
	v.validateAccess()
	v.validateFeed()
	v.validateIngress()
	for _, calls := range v.groupByClient(history.KindPublishCall) {
		v.validatePublishCalls(calls)
		v.validateLossMarkers(calls)
	}
	for _, exchanges := range v.groupByClient(history.KindLive, history.KindReceiveCall) {
		v.validateReceiveCalls(exchanges)
	}
	for _, exchanges := range v.groupByClient(history.KindLive) {
		exchanges = removeLostAttempts(exchanges)
		v.validateOrder(exchanges)
		v.validateFreshness(exchanges)
		v.validateResume(exchanges)
		v.validateSkips(exchanges)
		v.validateAdmission(exchanges)
		v.validateSwitch(exchanges)
	}
	for _, exchanges := range v.groupByClient(history.KindEntry, history.KindPlaylist, history.KindHLSSegment) {
		v.validatePlayer(exchanges)
	}
	slices.SortStableFunc(v.report.Findings, func(a, b Finding) int { return cmp.Compare(a.Exchange.FinishedAt, b.Exchange.FinishedAt) })
	return v.report
}

// CountViolations returns the number of findings that are not missed targets.
func (r *Report) CountViolations() int {
	violationCount := 0
	for _, finding := range r.Findings {
		if !strings.HasPrefix(finding.Check, "target/") {
			violationCount++
		}
	}
	return violationCount
}

// WriteSummary prints each check's counts, and up to exampleCount of its findings, spread over the run.
func (r *Report) WriteSummary(output io.Writer, exampleCount int) {
	for _, check := range slices.Sorted(maps.Keys(r.EvaluationCounts)) {
		findings := slices.DeleteFunc(slices.Clone(r.Findings), func(finding Finding) bool { return finding.Check != check })
		var failureCounts ClientCounts
		for _, finding := range findings {
			failureCounts = failureCounts.addExchange(finding.Exchange)
		}
		evaluationCounts := r.EvaluationCounts[check]
		fmt.Fprintf(output, "%-34s %6d failed, %6d excused; stock %5d of %6d, Go client %5d of %6d\n", check, len(findings), r.ExcusedCounts[check],
			failureCounts.Stock, evaluationCounts.Stock, failureCounts.Go, evaluationCounts.Go)
		printedCount := min(exampleCount, len(findings))
		for index := range printedCount {
			finding := findings[index*len(findings)/printedCount]
			e := finding.Exchange
			fmt.Fprintf(output, "    %.2f-%.2f s %s %s (link ratio %g, Go client %t) at %s: %d %s%s %q: %s\n", e.StartedAt.Seconds(), e.FinishedAt.Seconds(),
				e.Client, e.Stream, e.LinkRatio, e.UsesGoClient, e.Node, e.Status, e.Problem, e.Error, e.Detail, finding.Message)
		}
	}
	for _, stream := range slices.Sorted(maps.Keys(r.AcknowledgementLags)) {
		fmt.Fprintf(output, "%s, from the encoder: acknowledgement %s; delivery %s\n", stream, formatLags(r.AcknowledgementLags[stream]), formatLags(r.DeliveryLags[stream]))
	}
	excusedCount := 0
	for check, count := range r.ExcusedCounts {
		if !strings.HasPrefix(check, "target/") {
			excusedCount += count
		}
	}
	fmt.Fprintf(output, "violation_count %d, excused_violation_count %d\n", r.CountViolations(), excusedCount)
}

func formatLags(lags []time.Duration) string {
	if len(lags) == 0 {
		return "none"
	}
	sorted := slices.Sorted(slices.Values(lags))
	return fmt.Sprintf("p50 %.2f, p99 %.2f, max %.2f s", sorted[len(sorted)/2].Seconds(), sorted[len(sorted)*99/100].Seconds(), sorted[len(sorted)-1].Seconds())
}

// checkCondition counts one evaluation of the check, and reports the exchange unless isSatisfied.
func (v *validator) checkCondition(isSatisfied bool, check string, exchange *history.Exchange, format string, arguments ...any) {
	v.checkExcusable(isSatisfied, false, check, exchange, format, arguments...)
}

// checkExcusable is checkCondition for a check that a fault can excuse.
func (v *validator) checkExcusable(isSatisfied, isExcused bool, check string, exchange *history.Exchange, format string, arguments ...any) {
	v.report.EvaluationCounts[check] = v.report.EvaluationCounts[check].addExchange(exchange)
	switch {
	case isSatisfied:
	case isExcused || v.isOverriddenByTakedown(check, exchange):
		v.report.ExcusedCounts[check]++
	default:
		for index, argument := range arguments {
			if duration, isDuration := argument.(time.Duration); isDuration {
				arguments[index] = duration.Round(time.Millisecond)
			}
		}
		v.report.Findings = append(v.report.Findings, Finding{check, exchange, fmt.Sprintf(format, arguments...)})
	}
}
