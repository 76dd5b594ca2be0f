package delivery

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/token"
)

// liveQuery is the validated URL of a request to api.RouteLive.
type liveQuery struct {
	SessionRequest
	after uint64
	// signature is opaque here. The node checks it before the request reaches this package.
	signature string
}

func parseLiveQuery(request *http.Request) (liveQuery, error) {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return liveQuery{}, err
	}
	values, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return liveQuery{}, api.NewInvalidRequest("query is malformed: %v", err)
	}
	query := liveQuery{SessionRequest: SessionRequest{
		Stream: stream, Token: values.Get(api.QueryToken), Region: values.Get(api.QueryRegion),
		isRemeasuring: values.Has(api.QueryRemeasure),
	}}
	if signature := values.Get(api.QuerySignature); len(signature) <= api.MaxSignatureLength {
		query.signature = signature
	}
	if len(query.Region) > api.MaxNameLength {
		return liveQuery{}, api.NewInvalidRequest("region has %d bytes, expected at most %d", len(query.Region), api.MaxNameLength)
	}
	if query.after, err = parseCount(values, api.QueryAfter, 64); err != nil {
		return liveQuery{}, err
	}
	hops, err := parseCount(values, api.QueryHops, 8)
	query.Hops = int(hops)
	return query, err
}

// parseCount returns 0 for an absent parameter.
func parseCount(values url.Values, name string, bitSize int) (uint64, error) {
	if !values.Has(name) {
		return 0, nil
	}
	count, err := strconv.ParseUint(values.Get(name), 10, bitSize)
	if err != nil {
		return 0, api.NewInvalidRequest("%s is %.32q, expected an unsigned %d-bit integer", name, values.Get(name), bitSize)
	}
	return count, nil
}

// appendURL appends the URL of q on the node at baseURL.
func (q liveQuery) appendURL(buffer []byte, baseURL string) []byte {
	buffer = append(append(append(append(buffer, baseURL...), "/v1/streams/"...), q.Stream...), "/live"...)
	separator := byte('?')
	appendParameter := func(name, value string) {
		buffer = append(append(append(append(buffer, separator), name...), '='), value...)
		separator = '&'
	}
	if q.after > 0 || q.Token != "" {
		appendParameter(api.QueryAfter, strconv.FormatUint(q.after, 10))
	}
	if q.Token != "" {
		appendParameter(api.QueryToken, q.Token)
	}
	if q.Region != "" {
		appendParameter(api.QueryRegion, url.QueryEscape(q.Region))
	}
	if q.signature != "" {
		appendParameter(api.QuerySignature, url.QueryEscape(q.signature))
	}
	if q.isRemeasuring {
		appendParameter(api.QueryRemeasure, "1")
	}
	if q.Hops > 0 {
		appendParameter(api.QueryHops, strconv.Itoa(q.Hops))
	}
	return buffer
}

func (s *Service) handleLive(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	api.SetPlaybackHeaders(header)
	header["Cache-Control"] = []string{"no-store"}
	query, err := parseLiveQuery(request)
	if err == nil {
		err = s.serveLive(writer, request, &query)
	}
	if redirect, isRedirect := errors.AsType[*Redirect](err); isRedirect {
		query.Token, query.Hops = redirect.Token, redirect.Hops
		query.isRemeasuring = query.isRemeasuring || redirect.remeasures
		header["Location"] = []string{string(query.appendURL(nil, redirect.Target.PublicURL))}
		writer.WriteHeader(http.StatusTemporaryRedirect)
	} else if err != nil {
		s.options.Signer.RenewOnRefusal(header, request, err)
		api.WriteError(writer, err)
	}
}

// serveLive returns an error only if it has sent nothing.
func (s *Service) serveLive(writer http.ResponseWriter, request *http.Request, query *liveQuery) error {
	session := s.newSession(query.SessionRequest)
	session.hints = api.ParseViewerHints(request.Header)
	if session.isSwitch() {
		query.after = 0 // The number belongs to the previous stream.
	}
	if err := session.openSlot(request); err != nil {
		return err
	}
	defer session.Close()
	session.applyTransferReport(query.after)
	next, transfer, err := session.waitForNext(request.Context(), query.after)
	if err != nil {
		return err
	}
	header := writer.Header()
	if next == nil {
		session.keepEstimateForIdleViewer(query.after) // The token carries the result.
	} else {
		session.bodySize = len(next.Body)
	}
	link := *query
	link.Token, link.Hops = session.SignToken(), 0
	if transferTime, _ := session.link.getTrustedSample(); transferTime != 0 {
		link.isRemeasuring = false
	}
	if next != nil {
		link.after = next.Number
	}
	buffer := link.appendURL(append(make([]byte, 0, 256), '<'), s.options.Self.PublicURL)
	header["Link"] = []string{string(append(buffer, `>; rel="next"`...))}
	if next == nil {
		header[api.HeaderServer] = []string{string(s.options.Self.ID)}
		session.setDeadlineHeader(header, query.after)
		writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	hasGap := query.after > 0 && next.Number > query.after+1
	if hasGap {
		header[api.HeaderGap] = []string{strconv.FormatUint(query.after+1, 10) + "-" + strconv.FormatUint(next.Number-1, 10)}
		transfer.FlushAt = session.receivedAt // The marker has an earlier deadline than the body.
		s.metrics.gaps.Inc()
	}
	// A switch may have been redirected or answered with 204, so its token may name this stream already.
	followsSwitch := query.after == 0 && session.request.Token != ""
	if hasGap || next.Discontinuity || followsSwitch {
		header[api.HeaderDiscontinuity] = []string{"1"}
	}
	session.attachDeadlines(request.Context(), header, next, &transfer)
	if timeline, err := session.sendSegment(request.Context(), writer, next, transfer); err == nil {
		s.slots.recordTransfer(session.attachment, timeline, next)
	}
	return nil
}

// WriteSegment sends a segment that the viewer has named, as a 200 response. A segment that the
// slot has already received too often gets only spare link time. After egress.ErrLinkBusy nothing
// has been sent; after another error the caller must not write.
func (s *Session) WriteSegment(ctx context.Context, writer http.ResponseWriter, requested *segment.Segment) error {
	now := time.Now()
	// A player buffers several segments, so it tolerates a wait of one more for an old one.
	deadline := requested.SavedAt.Add(deliveryBudget - s.link.predictTransferTime(len(requested.Body)))
	if earliest := now.Add(holdTime); deadline.Before(earliest) {
		deadline = earliest
	}
	transfer := egress.Transfer{Class: egress.ClassLive, Deadline: deadline}
	isClaimed, isFirst := s.service.slots.claimNamedSegment(now, s.attachment, requested)
	if !isClaimed {
		transfer.Class = egress.ClassWindow
	} else if isFirst {
		transfer.Class = egress.ClassFirst
	}
	_, err := s.sendSegment(ctx, writer, requested, transfer)
	return err
}

func (s *Session) sendSegment(ctx context.Context, writer http.ResponseWriter, sent *segment.Segment, transfer egress.Transfer) (egress.Timeline, error) {
	header := writer.Header()
	api.SetSegmentHeaders(header, sent.Info)
	header[api.HeaderServer] = []string{string(s.service.options.Self.ID)}
	timeline, err := s.service.options.Scheduler.WriteTransfer(ctx, writer, transfer, sent.Body)
	if err != nil {
		s.service.metrics.failedDeliveries.Inc()
		return timeline, err
	}
	s.service.metrics.deliveries.Inc()
	if transfer.Class == egress.ClassLive {
		s.service.metrics.segmentAge.Observe(timeline.StartedAt.Sub(sent.SavedAt).Seconds())
	}
	return timeline, nil
}

func (s *Service) handleLeave(writer http.ResponseWriter, request *http.Request) {
	api.SetPlaybackHeaders(writer.Header())
	query, err := parseLiveQuery(request)
	if err != nil {
		api.WriteError(writer, err)
		return
	}
	claims, err := s.options.Signer.VerifyToken(query.Token, time.Now())
	if errors.Is(err, token.ErrInvalid) {
		api.WriteError(writer, api.NewProblem(http.StatusUnauthorized, api.ProblemUnauthorized, "%v", err))
		return
	}
	s.relocateViewer(claims.ViewerID, "")
	if claims.Server != s.options.Self.ID {
		s.sendRelocated(claims.Server, claims.ViewerID, "")
	}
	writer.WriteHeader(http.StatusNoContent)
}
