package client

import (
	"net/http"
	"net/url"
	"strconv"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
)

// session is what a viewer's requests say: its stream, its position and its slot.
type session struct {
	stream       string
	lastNumber   uint64
	slotURL      *url.URL // The newest URL with a token, or nil.
	lastTransfer api.TransferReport
	raid         raidState
}

// raidNotice names the stream to which the viewer switches once isDue is true.
type raidNotice struct {
	target string
	isDue  bool
}

func parseRaidNotice(header http.Header) raidNotice {
	return raidNotice{target: getHeader(header, api.HeaderRaid), isDue: getHeader(header, api.HeaderRaidDelay) == "0"}
}

// raidState follows an announced raid.
type raidState struct {
	raidNotice
	// source, sourceNumber and sourceURL are the position before the switch, until the target has responded.
	source       string
	sourceNumber uint64
	sourceURL    *url.URL
	// rejectedTarget is ignored for as long as it is announced.
	rejectedTarget string
}

// applySwitch switches to stream or, if that is "", to a raid that is due. It reports a change.
func (s *session) applySwitch(stream string) bool {
	var raid raidState
	if stream == "" && s.raid.isDue {
		stream, raid = s.raid.target, raidState{source: s.stream, sourceNumber: s.lastNumber, sourceURL: s.slotURL}
	}
	if stream == "" || stream == s.stream {
		return false
	}
	s.stream, s.lastNumber, s.raid = stream, 0, raid
	return true
}

// recordRaid applies the notice of a response. Without a target, a raid is canceled.
func (s *session) recordRaid(notice raidNotice) {
	if notice.target == s.raid.rejectedTarget {
		s.raid = raidState{rejectedTarget: notice.target}
		return
	}
	s.raid = raidState{}
	if target, err := api.ParseStreamName(notice.target); err == nil && target != s.stream {
		s.raid.raidNotice = raidNotice{target: target, isDue: notice.isDue}
	}
}

// revertRaid returns to the source of a raid whose target has not responded, if there is one.
func (s *session) revertRaid() bool {
	if s.raid.source == "" {
		return false
	}
	s.stream, s.lastNumber, s.slotURL, s.raid = s.raid.source, s.raid.sourceNumber, s.raid.sourceURL, raidState{rejectedTarget: s.stream}
	return true
}

// buildLiveURL returns the request that joins, resumes or switches to s.stream at step.Node.
func (s *session) buildLiveURL(step retry.Step[origin], options *ViewerOptions) *url.URL {
	query := url.Values{}
	if s.slotURL != nil {
		query = s.slotURL.Query()
		query.Del(api.QueryHops)
		query.Del(api.QueryForwarded)
		query.Del(api.QueryAfter)
	}
	if s.lastNumber != 0 {
		query.Set(api.QueryAfter, strconv.FormatUint(s.lastNumber, 10))
	}
	if step.ForbidsRedirect {
		query.Set(api.QueryHops, strconv.Itoa(api.MaxHops))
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
