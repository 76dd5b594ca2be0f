// Package validate checks a recorded history against Bitlark's promises, fault targets and API contract.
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
	for _, calls := range v.groupByClient(history.KindPublishCall) {
		v.validatePublishCalls(calls)
		v.validateLossMarkers(calls)
	}
	for _, exchanges := range v.groupByClient(history.KindLive, history.KindReceiveCall) {
		v.validateReceiveCalls(exchanges)
	}
	for _, exchanges := range v.groupByClient(history.KindLive) {
		exchanges = removeLostHedges(exchanges)
		v.validateOrder(exchanges)
		v.validateFreshness(exchanges)
		v.validateResume(exchanges)
		v.validateSelfRedirects(exchanges)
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
		fmt.Fprintf(output, "%-34s %6d failed; stock %5d of %6d, Go client %5d of %6d\n", check, len(findings),
			failureCounts.Stock, evaluationCounts.Stock, failureCounts.Go, evaluationCounts.Go)
		printedCount := min(exampleCount, len(findings))
		for index := range printedCount {
			finding := findings[index*len(findings)/printedCount]
			e := finding.Exchange
			fmt.Fprintf(output, "    %.2f-%.2f s %s %s (link ratio %g, small buffer %t, Go client %t) at %s: %d %s%s %q: %s\n", e.StartedAt.Seconds(), e.FinishedAt.Seconds(),
				e.Client, e.Stream, e.LinkRatio, e.HasSmallBuffer, e.UsesGoClient, e.Node, e.Status, e.Problem, e.Error, e.Detail, finding.Message)
		}
	}
}

// checkCondition counts one evaluation of the check, and reports the exchange unless isSatisfied.
func (v *validator) checkCondition(isSatisfied bool, check string, exchange *history.Exchange, format string, arguments ...any) {
	v.report.EvaluationCounts[check] = v.report.EvaluationCounts[check].addExchange(exchange)
	if !isSatisfied {
		for index, argument := range arguments {
			if duration, isDuration := argument.(time.Duration); isDuration {
				arguments[index] = duration.Round(time.Millisecond)
			}
		}
		v.report.Findings = append(v.report.Findings, Finding{check, exchange, fmt.Sprintf(format, arguments...)})
	}
}
