package history

import (
	"cmp"
	"crypto/sha256"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/segment"
)

// The Content of consecutive synthetic parts from the start of a segment is that of the last one. So one Content for each number
// states how far any client has seen that segment, and a whole segment is compared with it.

// splitContent returns the Content of the first part of the same upload, and the index of the part.
func (c Content) splitContent() (first Content, part int, isPart bool) {
	_, part, isPart = linksim.SplitPartIndex(uint32(c))
	return c - Content(part), part, isPart
}

// IdentifyPart returns the identity of one part.
func IdentifyPart(body []byte) Content {
	if spec, isIntact := linksim.ParseBody(body); isIntact {
		return Content(spec.Series)<<32 | Content(spec.Index)
	}
	return hashContent(body)
}

// scanParts identifies the complete parts at the start of data, or returns 0 for none. isIntact is false unless they are the
// consecutive parts of one segment from its first. rest is the start of a further part.
func scanParts(data []byte) (content Content, rest []byte, isIntact bool) {
	for expectedPart := 0; len(data) >= linksim.MinBodyBytes; expectedPart++ {
		spec, hasHeader := linksim.ParseFirstHeader(data)
		if hasHeader && spec.Bytes > len(data) {
			break
		} else if !hasHeader {
			return content, data, false
		}
		next := IdentifyPart(data[:spec.Bytes])
		if _, part, isPart := next.splitContent(); !isPart || part != expectedPart || part > 0 && next != content+1 {
			return content, data, false
		}
		content, data = next, data[spec.Bytes:]
	}
	return content, data, true
}

// heldBytes is what a viewer has received of a segment that is not whole yet.
type heldBytes struct {
	stream string
	number uint64
	body   []byte
}

// joinResponse completes e, a streamed response with body. One that has ended early counts as a 204 for the promises of segments.
func (h *heldBytes) joinResponse(e *Exchange, body []byte, isComplete bool, trailer http.Header) {
	if !isComplete && len(body) == 0 { // The client may have canceled it for a response that has completed the segment.
		e.Status = 0
		return
	}
	if stream := cmp.Or(e.ServedRendition, e.Stream); h.stream != stream || h.number != e.Number {
		*h = heldBytes{stream: stream, number: e.Number}
	}
	if e.HasWrongPart = e.offset > len(h.body); !e.HasWrongPart && e.offset+len(body) >= len(h.body) {
		e.HasWrongPart = !slices.Equal(h.body[e.offset:], body[:len(h.body)-e.offset])
		h.body = append(h.body[:e.offset], body...)
	}
	var isIntact bool
	e.PartContent, _, isIntact = scanParts(h.body)
	e.HasWrongPart = e.HasWrongPart || !isIntact
	switch digest := cmp.Or(e.digestHeader, trailer.Get(api.HeaderDigest)); {
	case !isComplete:
		e.Status = 0
	case digest == "" && e.mayEndEarly:
		e.Status = http.StatusNoContent
	default:
		e.Content, e.HasWrongDigest = IdentifyContent(h.body), digest != api.FormatDigest(sha256.Sum256(h.body))
		h.body = nil
	}
}

// joinBrokenBody returns body after the bytes that its response omits, and keeps the longest result. An omission of bytes that the viewer
// lacks gives a wrong digest.
func (h *heldBytes) joinBrokenBody(e *Exchange, body []byte) []byte {
	if len(body) == 0 { // The client may have canceled it for another response.
		return body
	}
	if stream := cmp.Or(e.ServedRendition, e.Stream); h.stream != stream || h.number != e.Number {
		*h = heldBytes{stream: stream, number: e.Number}
	}
	if body = slices.Concat(h.body[:min(e.offset, len(h.body))], body); len(body) > len(h.body) {
		h.body = body
	}
	return body
}

// recordParts checks the parts of a live exchange, whether or not it has completed their segment.
func (v *Viewer) recordParts(exchange *Exchange) {
	state, session := v.recorder.state, &v.session
	reportViolation := func(clause Clause, format string, arguments ...any) {
		state.reportViolation(v.newViolation(clause, exchange.Number, exchange.FinishedAt), format, arguments...)
	}
	if exchange.HasWrongPart {
		reportViolation(ClausePartOutOfOrder, "the bytes from server %s are not the consecutive parts of one upload", exchange.Server)
	}
	if exchange.Status == http.StatusOK && session.isAdmitted && exchange.Number < session.openNumber {
		reportViolation(ClausePartOutOfOrder, "server %s delivered number %d after parts of number %d", exchange.Server, exchange.Number, session.openNumber)
	}
	if exchange.PartContent == 0 {
		return
	}
	state.mergeSegment(session.stream, exchange.Number, segmentRecord{partContent: exchange.PartContent, partAt: newInstant(exchange.FinishedAt)})
	if exchange.Status == http.StatusOK || !session.isAdmitted { // recordDelivery checks the markers of a whole segment.
		return
	}
	if exchange.Number <= session.position || exchange.Number < session.openNumber {
		reportViolation(ClausePartOutOfOrder, "server %s sent parts of number %d after number %d", exchange.Server, exchange.Number, max(session.position, session.openNumber))
	} else if expected := (Gap{session.position + 1, exchange.Number - 1}); exchange.Number > session.position+1 && (exchange.Gap != expected || !exchange.Discontinuity) {
		reportViolation(ClausePartSkipped, "server %s sent parts of number %d with gap %v, expected %v and a discontinuity", exchange.Server, exchange.Number, exchange.Gap, expected)
	}
	session.openNumber = max(session.openNumber, exchange.Number)
}

// mergeParts keeps the highest part of record and added, which are two records of one number.
func (a *aggregates) mergeParts(stream string, number uint64, record, added *segmentRecord) {
	knownFirst, _, _ := record.partContent.splitContent()
	switch addedFirst, _, isPart := added.partContent.splitContent(); {
	case added.partContent == 0:
	case !isPart || record.partContent != 0 && knownFirst != addedFirst:
		a.reportViolation(Violation{Clause: ClausePartConflict, At: max(record.partAt, added.partAt).toTime(), Stream: stream, Number: number},
			"number has part %016x and part %016x", record.partContent, added.partContent)
	case added.partContent > record.partContent:
		record.partContent, record.partAt = added.partContent, added.partAt
	case added.partContent == record.partContent:
		record.partAt = selectEarliest(record.partAt, added.partAt)
	}
}

// recordPartFetch checks the 200 of a fetch of one part.
func (s *state) recordPartFetch(fetch Fetch) {
	if _, part, isPart := fetch.Content.splitContent(); !isPart || part != fetch.Part {
		s.reportViolation(Violation{Clause: ClausePartConflict, At: fetch.StartedAt.UTC(), Stream: fetch.Stream, Number: fetch.Number},
			"the fetch of part %d got content %016x", fetch.Part, fetch.Content)
		return
	}
	s.mergeSegment(fetch.Stream, fetch.Number, segmentRecord{partContent: fetch.Content})
}

// validateParts checks that each whole segment has all of its parts, that one which was cut short is followed by a
// discontinuity, and that no upload has two numbers.
func (v streamValidator) validateParts() {
	numbersByUpload := make(map[Content]uint64)
	for _, number := range v.numbers {
		record := v.stream.segments[number]
		first, lastPart, hasParts := record.content.splitContent()
		isWhole := record.flags&flagHasContent != 0
		if next := v.stream.segments[number+1]; isWhole && hasParts && lastPart < linksim.PartsPerSegment-1 && next != nil {
			if next.flags&flagUnmarked != 0 {
				v.reportViolation(v.newViolation(ClauseMissingDiscontinuity, number+1, next.availableAt), "number %d ends with part %d, and no discontinuity follows", number, lastPart)
			}
			if next.content>>32 == record.content>>32 {
				v.reportViolation(v.newViolation(ClauseUploadDropped, number, next.availableAt), "the segment ends with part %d, although its broadcast continues", lastPart)
			}
		}
		if record.partContent == 0 {
			continue
		}
		seenFirst, seenPart, _ := record.partContent.splitContent()
		at := max(record.partAt, record.availableAt)
		if otherNumber, found := numbersByUpload[seenFirst]; found {
			v.reportViolation(v.newViolation(ClauseRetryRenumbered, number, at), "part %016x also has number %d", seenFirst, otherNumber)
		}
		if numbersByUpload[seenFirst] = number; isWhole && (!hasParts || first != seenFirst) {
			v.reportViolation(v.newViolation(ClauseWholeDiffers, number, at), "the segment has content %016x, and its first part %016x", record.content, seenFirst)
		} else if isWhole && lastPart < seenPart {
			v.reportViolation(v.newViolation(ClausePartWithdrawn, number, at), "the segment ends with part %d, but a client has had part %d", lastPart, seenPart)
		}
	}
}

// validatePartFetch checks a failed fetch of a part. It is decided once a client has had the highest known part of that segment,
// because the time of a lower one is not kept.
func (v streamValidator) validatePartFetch(fetch Fetch) {
	record := v.stream.segments[fetch.Number]
	if record == nil || record.partAt == 0 {
		return
	}
	_, seenPart, _ := record.partContent.splitContent()
	age := newInstant(fetch.StartedAt).measureSince(record.partAt)
	if fetch.Part > seenPart || age < v.clockError || age > segment.WindowDuration-segmentDuration-v.clockError {
		return
	}
	clause := ClausePartLost
	if fetch.Status == 0 || fetch.Status == http.StatusServiceUnavailable {
		clause = ClauseFetchUnanswered
	}
	v.reportViolation(v.newViolation(clause, fetch.Number, newInstant(fetch.StartedAt)),
		"the fetch of part %d began %v after a client had it, and ended with status %d, expected 200", fetch.Part, age.Round(time.Millisecond), fetch.Status)
}
