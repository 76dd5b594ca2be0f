package client

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
	"bitlark.example/bitlark/internal/timeouts"
)

// position is what a viewer's requests say.
type position struct {
	stream        string
	lastNumber    uint64
	lastRendition string   // Of lastNumber.
	slotURL       *url.URL // The newest URL with a token, or nil.
}

// session is a viewer's position, and the state of its channel switches.
type session struct {
	position
	// source is the position that the viewer's slot serves until a switch has its 200 or 204, or after the end
	// of its broadcast. Otherwise it is zero.
	source position
	continuity
	// previousContinuity and previousNumber are continuity and lastNumber from before the latest delivery.
	previousContinuity continuity
	previousNumber     uint64
	lastTransfer       api.TransferReport
	raid               raidState
	partial            partialSegment
	rendition          renditionChoice
}

// continuity decides whether the next delivery is a discontinuity.
type continuity struct {
	// deliveredStream and deliveredNumber identify the latest delivery.
	deliveredStream string
	deliveredNumber uint64
	// hasReturned is true from the application's switch back to source until the next delivery.
	hasReturned bool
}

// announcement identifies a raid. The zero value is none.
type announcement struct{ target, id string }

// raidNotice names the stream to which the viewer switches once isDue is true.
type raidNotice struct {
	announcement
	isDue bool
}

func parseRaidNotice(header http.Header) raidNotice {
	return raidNotice{announcement{getHeader(header, api.HeaderRaid), getHeader(header, api.HeaderRaidID)}, getHeader(header, api.HeaderRaidDelay) == "0"}
}

// raidState follows an announced raid.
type raidState struct {
	raidNotice
	// followed is the cause of the switch that is in progress, if any.
	followed announcement
	// rejected is ignored for as long as it is announced.
	rejected announcement
}

// isSwitching reports whether a switch has had no 200 or 204 yet.
func (s *session) isSwitching() bool { return s.source.stream != "" && s.source.stream != s.stream }

// hasSourceSlot reports whether the viewer's slot may still serve another stream.
func (s *session) hasSourceSlot() bool { return s.isSwitching() && s.source.slotURL != nil }

// applySwitch switches to stream or, if that is "", to a raid that is due. It reports a change.
func (s *session) applySwitch(stream string) bool {
	var raid raidState
	if stream == "" && s.raid.isDue {
		stream, raid.followed = s.raid.target, s.raid.announcement
	}
	if stream == s.stream {
		s.raid.followed = announcement{} // The application has chosen this stream itself.
	}
	if stream == "" || stream == s.stream {
		return false
	}
	if s.source.stream == "" {
		s.source = s.position
	}
	if s.raid = raid; stream == s.source.stream {
		s.returnToSource()
		s.hasReturned = s.lastNumber != 0
	} else {
		s.position = position{stream: stream, slotURL: cmp.Or(s.slotURL, s.source.slotURL)}
	}
	return true
}

func (s *session) returnToSource() { s.position, s.source = s.source, position{} }

// markDiscontinuity marks next if it does not continue the previous delivery, which a server cannot know of a viewer that has
// joined again. The marker of a segment's first response also holds for its later ones.
func (s *session) markDiscontinuity(next *Delivery) {
	isBroken := s.deliveredStream != "" && (s.hasReturned || s.deliveredStream != s.stream || next.Number != s.deliveredNumber+1)
	wasMarked := s.partial.stream == s.stream && s.partial.number == next.Number && s.partial.described.Discontinuity
	next.Discontinuity = next.Discontinuity || isBroken || wasMarked
}

// recordResponse applies a complete 200 or 204.
func (s *session) recordResponse(delivery *Delivery, hasBody bool) {
	if s.source, s.raid.followed = (position{}), (announcement{}); !hasBody {
		return
	}
	s.markDiscontinuity(delivery)
	s.previousContinuity, s.previousNumber = s.continuity, s.lastNumber
	delivery.Stream, s.lastNumber, delivery.Renditions = s.stream, delivery.Number, s.rendition.list
	s.lastRendition = delivery.Rendition
	s.deliveredStream, s.deliveredNumber, s.hasReturned = s.stream, delivery.Number, false
}

// undoDelivery forgets the latest delivery, which the application will not get because of a switch or its age.
func (s *session) undoDelivery() { s.continuity, s.lastNumber = s.previousContinuity, s.previousNumber }

// recordRaid applies the notice of a response of s.stream. Without a target, a raid is canceled.
func (s *session) recordRaid(notice raidNotice) {
	if s.raid.raidNotice = (raidNotice{}); notice.announcement == s.raid.rejected {
		return
	}
	s.raid.rejected = announcement{}
	if target, err := api.ParseStreamName(notice.target); err == nil && target != s.stream {
		notice.target = target
		s.raid.raidNotice = notice
	}
}

// revertRaid returns to the source of the raid that the viewer is following. It follows the raid again after
// the source's next response, unless isRejected is true.
func (s *session) revertRaid(isRejected bool) {
	followed := s.raid.followed
	s.returnToSource()
	if s.raid = (raidState{}); isRejected {
		s.raid.rejected = followed
	}
}

// recordEnd applies a final error. The next request for the same stream joins again, but the slot is still
// there for a switch and for Close.
func (s *session) recordEnd() {
	if s.slotURL != nil {
		s.source = s.position
	}
	s.slotURL = nil
}

// buildLiveURL returns the request that joins, resumes or switches to s.stream at step.Node.
func (s *session) buildLiveURL(step retry.Step[origin], options *ViewerOptions) *url.URL {
	query := url.Values{}
	if s.slotURL != nil {
		query = s.slotURL.Query()
		query.Del(api.QueryHops)
		query.Del(api.QueryForwarded)
		query.Del(api.QueryAfter)
		query.Del(api.QueryNewest)
		query.Del(api.QueryOffset)
		query.Del(api.QueryRendition)
		query.Del(api.QueryAfterRendition)
	}
	if s.lastNumber != 0 {
		query.Set(api.QueryAfter, strconv.FormatUint(s.lastNumber, 10))
		if s.lastRendition != "" {
			query.Set(api.QueryAfterRendition, s.lastRendition)
		}
		if s.hasReturned {
			query.Set(api.QueryNewest, "1")
		}
	}
	if selector := s.selectRendition(step.IsPoll); selector != "" {
		query.Set(api.QueryRendition, selector)
	}
	if step.ForbidsRedirect {
		query.Set(api.QueryHops, strconv.Itoa(api.MaxHops))
	}
	if !options.ExactJoins {
		query.Set(api.QueryMaxStale, strconv.FormatFloat(timeouts.MaxFirstProofAge.Seconds(), 'f', -1, 64))
	}
	if options.OnPart != nil {
		query.Set(api.QueryParts, "1")
	}
	if options.OnPart != nil || s.getOffset() > 0 {
		query.Set(api.QueryOffset, strconv.Itoa(s.getOffset()))
	}
	if options.Region != "" {
		query.Set(api.QueryRegion, options.Region)
	}
	if options.Signature != "" {
		query.Set(api.QuerySignature, options.Signature)
	}
	return &url.URL{Scheme: step.Node.scheme, Host: step.Node.host, Path: "/v1/streams/" + s.stream + "/live", RawQuery: query.Encode()}
}

// renewToken copies the token of a refusal's link to s.slotURL, which still names the server that
// Close must tell.
func (s *session) renewToken(link *url.URL) {
	if token := link.Query().Get(api.QueryToken); token != "" && s.slotURL != nil {
		renewed, query := *s.slotURL, s.slotURL.Query()
		query.Set(api.QueryToken, token)
		renewed.RawQuery = query.Encode()
		s.slotURL = &renewed
	}
}
