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
	return p.getOffset(&candidate.Info)
}

// getOffset returns api.QueryOffset, or 0 if the token shows that it counts the bytes of another rendition than that of next.
// The same request gets another rendition once a rise fits, and only the token reaches every server.
func (p *poll) getOffset(next *segment.Info) int {
	if p.claims.BodyRendition != 0 && p.claims.BodyRendition != encodeBodyRendition(next) {
		return 0
	}
	return p.parts.offset
}

// encodeBodyRendition returns the token.Claims.BodyRendition that follows a body of sent.
func encodeBodyRendition(sent *segment.Info) uint8 {
	if sent.Renditions.IsZero() {
		return 0
	}
	return uint8(sent.RenditionIndex) + 1
}

// describeRemainder is describeSegment for the bytes that the viewer lacks.
func (p *poll) describeRemainder(candidate *segment.Segment) selection.Candidate {
	described := describeSegment(candidate)
	described.Size -= p.getOmittedBytes(candidate)
	return described
}
