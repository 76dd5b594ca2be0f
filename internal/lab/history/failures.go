package history

import (
	"cmp"
	"slices"
	"time"
)

// minEvidenceCount is the number of samples that keep their evidence in a summary of any size.
const minEvidenceCount = 50

// failures is the part of a summary that grows with the number of failures. Its times have whole milliseconds.
type failures struct {
	findings []findingRow
	// collectedWaits are aggregates.Waits. streamWaits are streamRecord.waits, so they have only Key and Witness.
	collectedWaits, streamWaits []wait
	skips                       []skipRow
	fetches                     []Fetch
}

type findingRow struct {
	key findingKey
	finding
}

type skipRow struct {
	key skipKey
	finding
}

func (f *failures) addStream(stream *streamRecord) {
	f.fetches = append(f.fetches, stream.failedFetches...)
	for key, witness := range stream.waits {
		f.streamWaits = append(f.streamWaits, wait{Key: key, Witness: witness})
	}
	for key, skip := range stream.skips {
		f.skips = append(f.skips, skipRow{key, skip})
	}
}

// takeFromAggregates moves the findings and waits of source to f, and makes similar rows adjacent.
func (f *failures) takeFromAggregates(source *aggregates) {
	for key, taken := range source.Findings {
		f.findings = append(f.findings, findingRow{key, taken})
	}
	f.collectedWaits, source.Waits, source.Findings = source.Waits, nil, nil
	compareWaits := func(a, b wait) int {
		return cmp.Or(compareScopes(a.Key.Scope, b.Key.Scope), a.Witness.At.Compare(b.Witness.At))
	}
	slices.SortFunc(f.collectedWaits, compareWaits)
	slices.SortFunc(f.streamWaits, compareWaits)
	slices.SortFunc(f.findings, func(a, b findingRow) int {
		return cmp.Or(cmp.Compare(a.key.Clause, b.key.Clause), compareScopes(a.key.Scope, b.key.Scope), cmp.Compare(a.key.Second, b.key.Second))
	})
	slices.SortFunc(f.skips, func(a, b skipRow) int {
		return cmp.Or(compareScopes(a.key.Scope, b.key.Scope), cmp.Compare(a.key.Second, b.key.Second))
	})
}

func (s *state) mergeFailures(added *failures) {
	for _, row := range added.findings {
		s.addFinding(row.key, row.finding)
	}
	s.Waits = append(s.Waits, added.collectedWaits...)
	for _, row := range added.streamWaits {
		s.ensureStream(row.Key.Scope.Stream).mergeWait(row.Key, row.Witness)
	}
	for _, row := range added.skips {
		s.ensureStream(row.key.Scope.Stream).mergeSkip(row.key, row.finding)
	}
	for _, fetch := range added.fetches {
		s.addFailedFetch(fetch)
	}
}

// rankSamples returns all samples, the most useful first: the first of each clause in each period,
// then the second of each, and so on. A rare failure thus outranks the many of one fault.
func (f *failures) rankSamples() (samples []*Violation) {
	const periodSeconds = 10
	type group struct {
		clause Clause
		period int64
	}
	groups := make(map[*Violation]group)
	addSample := func(clause Clause, sample *Violation) {
		samples, groups[sample] = append(samples, sample), group{clause, sample.At.Unix() / periodSeconds}
	}
	for index := range f.findings {
		addSample(f.findings[index].key.Clause, &f.findings[index].Sample)
	}
	for index := range f.collectedWaits {
		addSample(ClauseLate, &f.collectedWaits[index].Witness)
	}
	for index, row := range f.streamWaits {
		var clause Clause // Most waits are no violation.
		if row.Key.ExceedsResumeBound || row.Witness.At.Sub(time.Unix(row.Key.ServedSecond, 0)) > FreshnessBound {
			clause = ClauseLate
		}
		addSample(clause, &f.streamWaits[index].Witness)
	}
	for index := range f.skips {
		addSample(ClauseSkipped, &f.skips[index].Sample)
	}
	slices.SortFunc(samples, func(a, b *Violation) int { return a.At.Compare(b.At) })
	groupSizes, ranks := make(map[group]int), make(map[*Violation]int)
	for _, sample := range samples {
		ranks[sample] = groupSizes[groups[sample]]
		groupSizes[groups[sample]]++
	}
	slices.SortStableFunc(samples, func(a, b *Violation) int { return ranks[a] - ranks[b] })
	return samples
}

// omitEvidence removes the fields that only explain v.
func (v *Violation) omitEvidence() { v.ViewerID, v.Detail, v.Exchanges = 0, "", nil }
