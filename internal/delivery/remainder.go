package delivery

import (
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/segment"
)

// getOmittedBytes returns how much of candidate the viewer has from a broken response.
// A number has one content, so any server can send the rest.
func (p *poll) getOmittedBytes(candidate *segment.Segment) int {
	if p.parts.isEnabled || p.after == 0 || candidate.Number != p.after+1 || p.parts.offset >= len(candidate.Body) {
		return 0
	}
	return p.parts.offset
}

// describeRemainder is describeSegment for the bytes that the viewer lacks.
func (p *poll) describeRemainder(candidate *segment.Segment) selection.Candidate {
	described := describeSegment(candidate)
	described.Size -= p.getOmittedBytes(candidate)
	return described
}
