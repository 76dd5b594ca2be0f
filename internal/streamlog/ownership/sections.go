package ownership

import (
	"cmp"
	"slices"

	"bitlark.example/bitlark/internal/metadata"
)

// sectionIndex finds the entries with renditions that have a section of a number. The zero value is empty.
type sectionIndex struct {
	// entries are ascending by position.
	entries map[uint64][]*entry
	numbers map[uploadKey]uint64
}

// addEntry replaces an entry with the same position. It ignores an entry without renditions.
func (x *sectionIndex) addEntry(added *entry) {
	if added.Multiplex == nil {
		return
	}
	if x.entries == nil {
		x.entries, x.numbers = make(map[uint64][]*entry), make(map[uploadKey]uint64)
	}
	for _, section := range added.ListSections() {
		entries := x.entries[section.Number]
		offset, found := slices.BinarySearchFunc(entries, added, func(a, b *entry) int { return cmp.Compare(a.GetPosition(), b.GetPosition()) })
		if found {
			entries[offset] = added
		} else {
			x.entries[section.Number] = slices.Insert(entries, offset, added)
		}
		x.numbers[uploadKey{section.BroadcastID, section.Index}] = section.Number
	}
}

func (x *sectionIndex) removeEntry(removed *entry) {
	if removed.Multiplex == nil || x.entries == nil {
		return
	}
	for _, section := range removed.ListSections() {
		x.entries[section.Number] = slices.DeleteFunc(x.entries[section.Number], func(e *entry) bool { return e == removed })
		if len(x.entries[section.Number]) == 0 {
			delete(x.entries, section.Number)
			if key := (uploadKey{section.BroadcastID, section.Index}); x.numbers[key] == section.Number {
				delete(x.numbers, key)
			}
		}
	}
}

// listSections returns the durable sections of number in the rendition that selector resolves to. Each is a copy of its
// entry with the section as its header, so it reads like an entry without renditions.
func (x *sectionIndex) listSections(number uint64, selector string) (sections segmentEntries) {
	for _, e := range x.entries[number] {
		if section := e.SelectRenditionTail(selector); e.durable && section.Number == number && section.GetPosition() == e.GetPosition() {
			view := *e
			view.EntryHeader = metadata.EntryHeader{Section: section}
			sections = append(sections, &view)
		}
	}
	return sections
}

// listSegmentEntries returns the served entries or sections of number in the rendition that selector resolves to.
func (w *window) listSegmentEntries(number uint64, selector string) segmentEntries {
	if newest := w.byNumber[number]; newest != nil && newest.Multiplex == nil {
		return w.listEntries(newest)
	}
	return w.sections.listSections(number, selector)
}

// lacksTarget reports whether target belongs to a pending number of multiplex, the state of last, and is not saved up to last.
func lacksTarget(last metadata.EntryHeader, multiplex metadata.Multiplex, target Target) bool {
	index, _ := last.Renditions.FindIndex(target.Rendition)
	tail := multiplex.Tails[index]
	isSavedPart := target.IsPart && target.Number == tail.Number && target.PartIndex < tail.PartCount
	return multiplex.IsPending(index, target.Number) && !isSavedPart
}

// isAbandoned reports whether target was unsaved in a rendition at the end of a range whose next position is known to be unused.
func (s *stream) isAbandoned(target Target) bool {
	return slices.ContainsFunc(s.record.Ranges, func(r metadata.EpochRange) bool {
		last := s.window.byPosition[r.Last]
		return r.HasRenditions && last != nil && isDiscontinued(s.record, r) && lacksTarget(last.EntryHeader, *last.Multiplex, target)
	})
}
