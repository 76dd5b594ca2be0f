package metadata

import "time"

// EntryHeader describes one entry of a stream's log, which is one save.
//
// Without renditions, the entry is its only Section. With renditions, Multiplex has the sections. The embedded Section then has
// the position of the entry, and describes the highest number that any rendition has begun. It has no parts, and is never open.
type EntryHeader struct {
	Section
	// Multiplex is nil unless the entry is of a broadcast with renditions.
	Multiplex *Multiplex `json:",omitempty"`
}

// GetRenditionTail returns the newest section up to h of the rendition with renditionIndex. Without renditions, that is its only one.
func (h EntryHeader) GetRenditionTail(renditionIndex int) Section {
	if h.Multiplex == nil {
		return h.Section
	}
	tail := h.Multiplex.Tails[renditionIndex]
	tail.Renditions, tail.RenditionIndex = h.Renditions, renditionIndex
	return tail
}

// SelectRenditionTail is GetRenditionTail for the rendition that selector resolves to.
func (h EntryHeader) SelectRenditionTail(selector string) Section {
	renditionIndex, _ := h.Renditions.FindIndex(selector)
	return h.GetRenditionTail(renditionIndex)
}

// ListSections returns the sections of the entry. Without renditions, the entry is its only section.
func (h EntryHeader) ListSections() []Section {
	if h.Multiplex == nil {
		return []Section{h.Section}
	}
	var sections []Section
	for renditionIndex := range h.Multiplex.Tails {
		if h.Multiplex.Tails[renditionIndex].GetPosition() == h.GetPosition() {
			sections = append(sections, h.GetRenditionTail(renditionIndex))
		}
	}
	return sections
}

// FindSection returns the section of the entry whose rendition has exactly name, which is "" without renditions.
func (h EntryHeader) FindSection(name string) (section Section, found bool) {
	section = h.SelectRenditionTail(name)
	return section, section.GetRenditionName() == name && section.GetPosition() == h.GetPosition()
}

// GetWholeNumber returns the number of the newest closed segment of the default rendition up to the entry, or 0.
func (h EntryHeader) GetWholeNumber() uint64 { return h.GetRenditionTail(0).GetWholeNumber() }

// GetBodySize returns the size of the entry's body, which consists of its sections.
func (h EntryHeader) GetBodySize() (size int) {
	if h.Multiplex == nil {
		return h.Section.GetBodySize()
	}
	for _, section := range h.ListSections() {
		size += section.GetBodySize()
	}
	return size
}

// GetBodyDuration returns the duration of the longest section.
func (h EntryHeader) GetBodyDuration() (duration time.Duration) {
	if h.Multiplex == nil {
		return h.Section.GetBodyDuration()
	}
	for _, section := range h.ListSections() {
		duration = max(duration, section.GetBodyDuration())
	}
	return duration
}
