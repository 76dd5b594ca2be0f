package delivery

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

// StaleOrigin tells whether a stale replica has redirected a request, and which.
type StaleOrigin uint8

// The values of StaleOrigin.
const (
	StaleNowhere StaleOrigin = iota
	StaleAtOwnServer
	// StaleAtStandby is a stale replica at the target of a resume.
	StaleAtStandby
)

// ParseStaleOrigin returns the StaleOrigin of a request that has api.QueryStale with value.
func ParseStaleOrigin(value string) StaleOrigin {
	if value == api.StaleAtStandby {
		return StaleAtStandby
	}
	return StaleAtOwnServer
}

// FormatQueryValue returns the value of api.QueryStale, or "" for StaleNowhere.
func (o StaleOrigin) FormatQueryValue() string {
	return [...]string{StaleAtOwnServer: api.StaleAtOwnServer, StaleAtStandby: api.StaleAtStandby}[o]
}

// SessionRequest is the viewer's part of one HTTP request.
type SessionRequest struct {
	// Stream is a validated name.
	Stream string
	// Rendition is a validated name, or "". If the broadcast lacks it, an admitted viewer gets the default rendition.
	Rendition string
	// Token may be empty, invalid or expired: the viewer is then new, unless its slot is in use.
	Token string
	// Region is the viewer's region, or "" for the region of this server.
	Region string
	// Hops is the Hops of the Redirect that led here, or 0.
	Hops int
	// StaleOrigin is that of the same Redirect.
	StaleOrigin StaleOrigin
	// Policy is that of the request's protocol.
	Policy ClientPolicy
	// NeedsLiveBroadcast is true for a player's request to which the window of an ended broadcast is no answer.
	NeedsLiveBroadcast bool
	// BlockedAt is when the request arrived, if it has waited in BlockReload, and otherwise zero.
	BlockedAt time.Time
	// after is the viewer's last segment, or 0.
	after uint64
	// afterRendition is api.QueryAfterRendition.
	afterRendition string
	// skipsBacklog is api.QueryNewest.
	skipsBacklog bool
	// maxStale is api.QueryMaxStale, limited to timeouts.MaxFirstProofAge. It is 0 for an exact join.
	maxStale time.Duration
	parts    partsQuery
	// signature is opaque here. The node checks it before the request reaches this package.
	signature string
}

func (q *SessionRequest) followsStale() bool { return q.StaleOrigin != StaleNowhere }

// parseLiveQuery allocates nothing for a usual request, unlike url.ParseQuery.
func parseLiveQuery(request *http.Request) (query SessionRequest, err error) {
	if query.Stream, err = api.GetStreamName(request); err != nil {
		return SessionRequest{}, err
	}
	// The parameters are applied from right to left, so the first of several with one name counts.
	for remainder := request.URL.RawQuery; remainder != ""; {
		start := strings.LastIndexByte(remainder, '&') + 1
		name, escaped, _ := strings.Cut(remainder[start:], "=")
		remainder = remainder[:max(start-1, 0)]
		name, nameErr := url.QueryUnescape(name)
		value, err := url.QueryUnescape(escaped)
		if err = cmp.Or(nameErr, err); err != nil {
			return SessionRequest{}, api.NewInvalidRequest("query is malformed: %v", err)
		}
		if err := query.setParameter(name, value); err != nil {
			return SessionRequest{}, err
		}
	}
	if query.Hops == 0 {
		query.StaleOrigin = StaleNowhere
	}
	query.parts.mayEndEarly = query.parts.mayEndEarly && query.parts.isEnabled
	return query, nil
}

func (q *SessionRequest) setParameter(name, value string) (err error) {
	switch name {
	case api.QueryToken:
		q.Token = value
	case api.QueryRendition:
		q.Rendition = value
		if value != "" && segment.ValidateRenditionName(value) != nil {
			return api.NewInvalidRequest("%v", segment.ValidateRenditionName(value))
		}
	case api.QueryAfterRendition:
		if segment.ValidateRenditionName(value) == nil {
			q.afterRendition = value
		}
	case api.QueryAfter:
		q.after, err = parseCount(name, value, 64)
	case api.QueryHops:
		var hops uint64
		hops, err = parseCount(name, value, 8)
		q.Hops = int(hops)
	case api.QueryStale:
		q.StaleOrigin = ParseStaleOrigin(value)
	case api.QueryNewest:
		q.skipsBacklog = value == "1"
	case api.QueryMaxStale:
		q.maxStale, err = parseMaxStale(value)
	case api.QueryParts:
		q.parts.isEnabled = value == "1"
		if value != "0" && value != "1" {
			return api.NewInvalidRequest("%s is %.32q, expected 0 or 1", name, value)
		}
	case api.QueryOffset:
		var offset uint64
		offset, err = parseCount(name, value, 31)
		q.parts.offset, q.parts.mayEndEarly = int(offset), true
	case api.QueryRegion:
		q.Region = value
		if len(value) > api.MaxNameLength {
			return api.NewInvalidRequest("region has %d bytes, expected at most %d", len(value), api.MaxNameLength)
		}
	case api.QuerySignature:
		if len(value) <= api.MaxSignatureLength {
			q.signature = value
		}
	}
	return err
}

func parseCount(name, value string, bitSize int) (uint64, error) {
	count, err := strconv.ParseUint(value, 10, bitSize)
	if err != nil {
		return 0, api.NewInvalidRequest("%s is %.32q, expected an unsigned %d-bit integer", name, value, bitSize)
	}
	return count, nil
}

// parseMaxStale rounds down to milliseconds.
func parseMaxStale(value string) (time.Duration, error) {
	seconds, err := strconv.ParseFloat(value, 64)
	if err != nil || !(seconds >= 0) {
		return 0, api.NewInvalidRequest("%s is %.32q, expected a number of seconds, 0 or more", api.QueryMaxStale, value)
	}
	return time.Duration(min(seconds, timeouts.MaxFirstProofAge.Seconds()) * float64(time.Second)).Truncate(time.Millisecond), nil
}

// appendURL appends the URL of q on the node at baseURL.
func (q SessionRequest) appendURL(buffer []byte, baseURL string) []byte {
	buffer = append(append(append(append(buffer, baseURL...), "/v1/streams/"...), q.Stream...), "/live"...)
	separator := byte('?')
	appendParameter := func(name, value string) {
		buffer = append(append(append(append(buffer, separator), name...), '='), value...)
		separator = '&'
	}
	if q.after > 0 || q.Token != "" {
		appendParameter(api.QueryAfter, "")
		buffer = strconv.AppendUint(buffer, q.after, 10)
	}
	if q.Token != "" {
		appendParameter(api.QueryToken, q.Token)
	}
	if q.afterRendition != "" && q.after > 0 {
		appendParameter(api.QueryAfterRendition, q.afterRendition)
	}
	if q.Rendition != "" {
		appendParameter(api.QueryRendition, q.Rendition)
	}
	if q.maxStale > 0 {
		appendParameter(api.QueryMaxStale, "")
		buffer = strconv.AppendFloat(buffer, q.maxStale.Seconds(), 'f', -1, 64)
	}
	if q.parts.isEnabled {
		appendParameter(api.QueryParts, "1")
	}
	if q.parts.mayEndEarly || q.parts.offset > 0 {
		appendParameter(api.QueryOffset, strconv.Itoa(q.parts.offset))
	}
	if q.Region != "" {
		appendParameter(api.QueryRegion, url.QueryEscape(q.Region))
	}
	if q.signature != "" {
		appendParameter(api.QuerySignature, url.QueryEscape(q.signature))
	}
	if q.Hops > 0 && q.followsStale() {
		appendParameter(api.QueryStale, q.StaleOrigin.FormatQueryValue())
	}
	if q.Hops > 0 {
		appendParameter(api.QueryHops, strconv.Itoa(q.Hops))
	}
	return buffer
}
