package client

import (
	"net/http"
	"net/url"
	"strconv"

	"bitlark.example/bitlark/internal/api"
)

// session is what a viewer's requests say: its stream, its position and its slot.
type session struct {
	stream       string
	lastNumber   uint64
	slotURL      *url.URL // The newest URL with a token, or nil.
	lastTransfer api.TransferReport
	raid         raidState
}

// raidState follows an announced raid.
type raidState struct {
	// target is the announced stream, to which the viewer switches once isDue is true.
	target string
	isDue  bool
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

// recordRaid applies the headers of a 200 or 204. Without an announcement, a raid is canceled.
func (s *session) recordRaid(header http.Header) {
	announced := header.Get(api.HeaderRaid)
	if announced == s.raid.rejectedTarget {
		s.raid = raidState{rejectedTarget: announced}
		return
	}
	s.raid = raidState{}
	if target, err := api.ParseStreamName(announced); err == nil && target != s.stream {
		s.raid = raidState{target: target, isDue: header.Get(api.HeaderRaidDelay) == "0"}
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

// buildLiveURL returns the request that joins, resumes or switches to s.stream at node.
func (s *session) buildLiveURL(node origin, options *ViewerOptions) *url.URL {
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
	if options.Region != "" {
		query.Set(api.QueryRegion, options.Region)
	}
	if options.Signature != "" {
		query.Set(api.QuerySignature, options.Signature)
	}
	return &url.URL{Scheme: node.scheme, Host: node.host, Path: "/v1/streams/" + s.stream + "/live", RawQuery: query.Encode()}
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
