package timetable

import (
	"fmt"
	"maps"
	"slices"

	"bitlark.example/bitlark/internal/lab/runner/telemetry"
)

func (f *formatter) writeRequests() {
	kinds := []Kind{KindRaidJoin, KindJoin, KindResume, KindUpload, KindRetriedUpload, KindFirstSave, KindKey, KindLookup}
	columns := []any{"Phase"}
	for _, kind := range kinds {
		columns = append(columns, kind)
	}
	f.beginTable("Requests", "Median; p99 in milliseconds (count). An upload includes the time of its body.", columns...)
	for index := 1; index < len(f.phases); index++ {
		cells := []any{f.phases[index].formatLabel()}
		for _, kind := range kinds {
			cell := ""
			if latency := f.requests.getGroup(index, kind).Latency.ComputePercentiles(); latency.Count > 0 {
				cell = fmt.Sprintf("%v; %v (%d)", latency.P50, latency.P99, latency.Count)
			}
			cells = append(cells, cell)
		}
		f.writeRow(cells...)
	}
}

func (f *formatter) writeJoins() {
	f.beginTable("Joins",
		"Mean milliseconds of served joins. Wait is failed attempts and late starts. Queue is the servers' mean for a first body. "+
			"First copy is the rest of the server's time before the headers, which includes its freshness query and any wait for a core.",
		"Phase", "Joins", "Count", "Wait", "Connection", "Handshake", "Lookup", "Round trip", "First copy", "Queue", "Body", "Total")
	for index, phase := range f.phases {
		kind := KindJoin
		if slices.Contains(phase.kinds, KindRaidJoin) {
			kind = KindRaidJoin
		}
		splits := f.requests.getGroup(index, kind).Splits
		var all, slowest splitSums
		for _, sums := range splits {
			all = all.addSums(sums)
		}
		for _, bucket := range slices.Backward(slices.Sorted(maps.Keys(splits))) {
			if 100*slowest[0] < all[0] {
				slowest = slowest.addSums(splits[bucket])
			}
		}
		if all[0] > 0 {
			queue := divide(f.sumCounter(index, telemetry.CounterFirstQueueTime), f.sumCounter(index, telemetry.CounterFirstBodies)) / 1000
			f.writeRow(append([]any{phase.formatLabel(), kind}, listSplitCells(all, queue)...)...)
			f.writeRow(append([]any{"", "slowest 1%"}, listSplitCells(slowest, queue)...)...)
		}
	}
}

func listSplitCells(sums splitSums, queueMilliseconds float64) []any {
	const holdIndex = 6
	cells, total := []any{sums[0]}, 0.0
	for index := 1; index < len(sums); index++ {
		mean := float64(sums[index]) / float64(sums[0]) / 1000
		total += mean
		if index == holdIndex {
			cells = append(cells, max(mean-queueMilliseconds, 0))
			mean = min(mean, queueMilliseconds)
		}
		cells = append(cells, mean)
	}
	return append(cells, total)
}
