package ownership

import (
	"slices"

	"bitlark.example/bitlark/internal/metadata"
)

// Clients name segments by number, and the log is ordered by position. This file converts between the two. Where a
// server lacks the entries, the offsets of the record's ranges give a bound, which is exact for whole segments.

// segmentEntries are served entries of one segment, ascending. Some may be missing.
type segmentEntries []*entry

// collectEntries returns the durable entries up to newest, which may be nil, of its segment.
func collectEntries(newest *entry, findEntry func(position uint64) *entry) (entries segmentEntries) {
	if newest == nil {
		return nil
	}
	for position := newest.GetStartPosition(); position <= newest.GetPosition(); position++ {
		if e := findEntry(position); e != nil && e.durable && e.Number == newest.Number {
			entries = append(entries, e)
		}
	}
	return entries
}

// listEntries returns the served entries up to newest, which may be nil, of its segment.
func (w *window) listEntries(newest *entry) segmentEntries {
	return collectEntries(newest, func(position uint64) *entry { return w.byPosition[position] })
}

// getNewest returns nil if there is no entry.
func (entries segmentEntries) getNewest() *entry {
	if len(entries) == 0 {
		return nil
	}
	return entries[len(entries)-1]
}

// isWhole reports whether entries are all those of a closed segment.
func (entries segmentEntries) isWhole() bool {
	newest := entries.getNewest()
	return newest != nil && newest.Open == nil && uint64(len(entries)) == newest.EarlierEntryCount+1
}

// findPart returns the entry that has the part with index, or nil.
func (entries segmentEntries) findPart(index int) *entry {
	for _, e := range entries {
		if _, found := e.FindPart(index); found {
			return e
		}
	}
	return nil
}

// listRanges returns the ranges of the record, and the saved positions of its epoch.
func (s *stream) listRanges() []metadata.EpochRange {
	if reserved := s.record.GetReservedRange(); s.tail.GetPosition() >= reserved.First {
		return append(slices.Clip(s.record.Ranges), reserved.EndAt(s.tail))
	}
	return s.record.Ranges
}

// findFirstNumberOfRange returns a lower bound of the numbers of the entries of r above position.
func findFirstNumberOfRange(r metadata.EpochRange, position uint64) uint64 {
	if r.Unresolved || position < r.First || position < r.LastOffset {
		return r.GetFirstNumber()
	}
	return max(r.GetFirstNumber(), position+1-r.LastOffset)
}

// findFirstNumber returns a lower bound of the numbers of the entries above position.
func (w *window) findFirstNumber(position uint64) uint64 {
	if e := w.byPosition[position+1]; e != nil {
		return e.Number
	}
	if e := w.byPosition[position]; e != nil {
		return e.GetNextNumber()
	}
	for _, r := range w.stream.listRanges() {
		if r.Last > position {
			return min(findFirstNumberOfRange(r, position), position+1)
		}
	}
	return min(w.stream.getNextNumber(), position+1)
}

// findStartPosition returns a lower bound of the positions of the segment number.
func (w *window) findStartPosition(number uint64) uint64 {
	if e := w.byNumber[number]; e != nil {
		return e.GetStartPosition()
	}
	for _, r := range w.stream.listRanges() {
		if r.GetFirstNumber() <= number && number <= r.GetLastNumber() {
			return number + r.FirstOffset
		}
	}
	return number
}
