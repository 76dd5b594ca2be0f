package simulator

import (
	"cmp"
	"fmt"
	"slices"

	"bitlark.example/bitlark/internal/lab/report"
)

// joinRecord is one completed join, for the breakdown.
type joinRecord struct {
	// stages are in milliseconds, in the order of the fields of breakdown.
	stages                       [4]float32
	latency                      float32
	redirectCount                int16
	isRaid, isSpilled, isRefused bool
}

// breakdown has the mean stage durations of a group of completed joins.
type breakdown struct {
	Group string `json:"group"`
	Count int    `json:"count"`
	// RoutingMs lasts until admission: the lookup, redirects, refusals and retries.
	RoutingMs float64 `json:"routing_ms"`
	// ReplicaWaitMs lasts until a new replica has its first segment.
	ReplicaWaitMs float64 `json:"replica_wait_ms"`
	// QueueWaitMs lasts until the egress scheduler's grant.
	QueueWaitMs float64 `json:"queue_wait_ms"`
	// TransferMs lasts until the last byte: slow start and the share of the link.
	TransferMs    float64 `json:"transfer_ms"`
	RedirectCount float64 `json:"mean_redirect_count"`
	SpilledShare  float64 `json:"spilled_share"`
	RefusedShare  float64 `json:"refused_share"`
}

// breakdownKey is the key of a []breakdown in the report's details.
const breakdownKey = "join_breakdown"

// FormatBreakdown returns the join stages of a report of SimulateWorkload as lines for a terminal.
func FormatBreakdown(result *report.Report) string {
	text := "  mean ms by stage          routing  replica    queue transfer redirects spilled refused\n"
	breakdowns, _ := result.Details[breakdownKey].([]breakdown)
	for _, b := range breakdowns {
		text += fmt.Sprintf("  %-24s %8.0f %8.0f %8.0f %8.0f %9.2f %6.1f%% %6.1f%%\n", b.Group,
			b.RoutingMs, b.ReplicaWaitMs, b.QueueWaitMs, b.TransferMs, b.RedirectCount, 100*b.SpilledShare, 100*b.RefusedShare)
	}
	return text
}

func computeBreakdown(group string, joins []joinRecord) breakdown {
	mean, weight := breakdown{Group: group, Count: len(joins)}, 1/float64(len(joins))
	for _, record := range joins {
		for index, total := range []*float64{&mean.RoutingMs, &mean.ReplicaWaitMs, &mean.QueueWaitMs, &mean.TransferMs} {
			*total += weight * float64(record.stages[index])
		}
		mean.RedirectCount += weight * float64(record.redirectCount)
		if record.isSpilled {
			mean.SpilledShare += weight
		}
		if record.isRefused {
			mean.RefusedShare += weight
		}
	}
	return mean
}

func (s *simulation) listBreakdowns() []breakdown {
	groups := make(map[bool][]joinRecord)
	for _, r := range s.regions {
		for _, record := range r.joins {
			groups[record.isRaid] = append(groups[record.isRaid], record)
		}
	}
	var breakdowns []breakdown
	for index, name := range []string{"raid", "background"} {
		joins := groups[index == 0]
		if len(joins) == 0 {
			continue
		}
		slices.SortFunc(joins, func(a, b joinRecord) int { return cmp.Compare(b.latency, a.latency) })
		breakdowns = append(breakdowns, computeBreakdown(name+", all", joins),
			computeBreakdown(name+", slowest 1%", joins[:1+len(joins)/100]),
			computeBreakdown(name+", slowest 0.1%", joins[:1+len(joins)/1000]))
	}
	return breakdowns
}
