package directory

import (
	"cmp"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// Stock HLS players do not retry a refusal, so their lookup is repeated for hlsHoldTime.
	hlsHoldTime      = 8 * time.Second
	hlsRetryInterval = time.Second
)

// handleLookup redirects a viewer. For a live stream it makes no network call, and takes a lock
// only when it adds a replica.
func (s *Service) handleLookup(writer http.ResponseWriter, request *http.Request) {
	isLive := request.Pattern == api.RouteLive
	if isLive {
		s.renewRetriedToken(request)
	}
	location, err := s.resolveLookup(request)
	if err != nil && isLive {
		s.options.Signer.RenewOnRefusal(writer.Header(), request.URL, err)
	}
	s.writeLookup(writer, location, err)
}

func (s *Service) handleHLSLookup(writer http.ResponseWriter, request *http.Request) {
	s.renewRetriedToken(request)
	deadline := time.Now().Add(hlsHoldTime)
	for {
		location, err := s.resolveLookup(request)
		problem, _ := errors.AsType[*api.Problem](err)
		if problem == nil || (problem.Type != api.ProblemNoCapacity && problem.Type != api.ProblemStaleReplica) || time.Until(deadline) < hlsRetryInterval ||
			!timing.SleepFor(request.Context(), hlsRetryInterval) {
			s.writeLookup(writer, location, err)
			return
		}
	}
}

func (s *Service) writeLookup(writer http.ResponseWriter, location string, err error) {
	header := writer.Header()
	api.SetPlaybackHeaders(header)
	if err != nil {
		s.metrics.recordLookupError(err)
		api.WriteError(writer, err)
		return
	}
	values := []string{location, "no-store", api.RedirectReasonLookup}
	header["Location"], header["Cache-Control"], header[api.HeaderRedirectReason] = values[0:1:1], values[1:2:2], values[2:3:3]
	writer.WriteHeader(http.StatusTemporaryRedirect)
}

// resolveLookup returns the URL at which the viewer continues.
func (s *Service) resolveLookup(request *http.Request) (string, error) {
	route, query, err := s.parseLookup(request)
	if err != nil {
		return "", err
	}
	ready := s.warm
	if route.Region != s.options.Self.Region {
		ready = s.summariesReceived
	}
	if err := waitForClose(request.Context(), ready); err != nil {
		return "", err
	}
	acceptsEnded := route.Kind == placement.ViewerDisplaced || query.Has(api.QueryAfter) ||
		request.Pattern == api.RouteHLSRewind || request.Pattern == api.RouteHLSSession
	var after uint64
	if query.Has(api.QueryToken) {
		after, _ = strconv.ParseUint(query.Get(api.QueryAfter), 10, 64) // parseLookup has rejected a malformed one.
	}
	if err := s.checkRoutable(request.Context(), route.Stream, acceptsEnded, after); err != nil {
		return "", err
	}
	if selector := getSelector(request, query); selector != "" {
		route.Stream = cmp.Or(s.GetLocation(route.Stream).SelectRendition(selector).Stream, route.Stream)
	}
	route.IsPlayer = request.Pattern == api.RouteHLSEntry
	decision, refusalDelay := s.routeViewer(time.Now(), route)
	target, found := s.options.Metadata.GetRoster().GetMember(decision.Target)
	followsStale := query.Has(api.QueryStale) && query.Has(api.QueryHops)
	if decision.LacksReports && !route.IsLastAttempt && !followsStale { // The viewer's server may run, and have its slot.
		target, found = s.findTokenServer(request, query)
	}
	if !found {
		timing.SleepFor(request.Context(), refusalDelay)
		problemType := api.ProblemNoCapacity
		if followsStale { // The viewer still has its slot on a stale replica.
			problemType = api.ProblemStaleReplica
		}
		return "", api.NewProblem(http.StatusServiceUnavailable, problemType,
			"no server has capacity for a viewer of stream %q", route.Stream).WithRetryAfter(decision.RetryAfter)
	}
	rawQuery := request.URL.RawQuery
	s.metrics.recordLookup(route, target)
	if isForwarded := target.Role == cluster.RoleDirectory; isForwarded || route.Forwarded || target.Region != route.Region {
		rawQuery = rewriteQuery(query, route.Region, isForwarded)
	}
	if target.Role == cluster.RoleServer && !decision.HasReplica && !query.Has(api.QueryHops) {
		// Without a hop count the server would take itself for an entry server, and ask again.
		rawQuery = strings.TrimPrefix(rawQuery+"&"+api.QueryHops+"=1", "&")
	}
	if rawQuery == "" {
		return target.PublicURL + request.URL.EscapedPath(), nil
	}
	return target.PublicURL + request.URL.EscapedPath() + "?" + rawQuery, nil
}

// findTokenServer returns the server that the viewer's token names, if that has a lease. The token may have expired, as
// that of an HLS player does while it has a slot.
func (s *Service) findTokenServer(request *http.Request, query url.Values) (server cluster.Member, found bool) {
	pathToken, _ := api.SplitTokenAndSignature(request)
	claims, err := s.options.Signer.VerifyToken(cmp.Or(query.Get(api.QueryToken), pathToken), time.Now())
	if errors.Is(err, token.ErrInvalid) {
		return server, false
	}
	server, _ = s.options.Metadata.GetRoster().GetMember(claims.Server)
	return server, server.Live
}

// getSelector returns the rendition that a lookup names, or "". The server validates it.
func getSelector(request *http.Request, query url.Values) string {
	if request.Pattern == api.RouteHLSSession {
		selector, _ := api.SplitSessionFile(request.PathValue("file"))
		return selector
	}
	return query.Get(api.QueryRendition)
}

// rewriteQuery names the viewer's region for a node that would otherwise assume its own.
func rewriteQuery(query url.Values, region string, forwarded bool) string {
	rewritten := url.Values{}
	maps.Copy(rewritten, query)
	rewritten.Set(api.QueryRegion, region)
	rewritten.Del(api.QueryForwarded)
	if forwarded {
		rewritten.Set(api.QueryForwarded, "1")
	}
	return rewritten.Encode()
}

// parseLookup returns a nil query for a request without one. A token that is invalid or has
// expired gives no priority, so its viewer is new.
func (s *Service) parseLookup(request *http.Request) (route placement.RouteRequest, query url.Values, err error) {
	if route.Stream, err = api.GetStreamName(request); err != nil {
		return route, nil, err
	}
	if request.URL.RawQuery != "" {
		if query, err = url.ParseQuery(request.URL.RawQuery); err != nil {
			return route, nil, api.NewInvalidRequest("query is malformed: %v", err)
		}
	}
	if after := query.Get(api.QueryAfter); after != "" {
		if _, err := strconv.ParseUint(after, 10, 64); err != nil {
			return route, nil, api.NewInvalidRequest("%s=%.32q is not a segment number", api.QueryAfter, after)
		}
	}
	if signed := query.Get(api.QueryToken); signed != "" {
		if claims, err := s.options.Signer.VerifyToken(signed, time.Now()); err == nil {
			route.Kind, route.ViewerID, route.ExcludedServer = placement.ViewerDisplaced, claims.ViewerID, claims.Server
			route.MayReturn = true
		}
	}
	route.Forwarded = query.Has(api.QueryForwarded)
	route.Region = query.Get(api.QueryRegion)
	if route.Region == "" && s.options.ResolveRegion != nil {
		route.Region = s.options.ResolveRegion(request)
	}
	route.Region = s.normalizeRegion(route.Region)
	route.IsLastAttempt = query.Get(api.QueryHops) == strconv.Itoa(api.MaxHops)
	return route, query, nil
}

// normalizeRegion replaces a name that no member has by this node's region.
func (s *Service) normalizeRegion(region string) string {
	if _, known := s.options.Metadata.GetRoster().GetCoordinates(region); !known {
		return s.options.Self.Region
	}
	return region
}
