package hls

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/segment"
)

// File names below a sessionPath, besides segments and initialization sections.
const (
	playlistFile = "media.m3u8"
	steeringFile = "steering.json"
)

// sessionPath is the state of one player. It is a path prefix because players copy that, but no
// query, to relative URIs. Any server can continue from it.
type sessionPath struct {
	stream string
	// rendition is the prefix of the requested file, or "" for the default rendition.
	rendition string
	// key is the replica key of rendition. It is resolved once the request has a Session.
	key   cluster.ReplicaKey
	token string
	// signature authorizes a private stream. It is verified before the request gets here.
	signature string
	// firstNumber is the lowest segment that the playlist lists, or 0 for the rewind playlist.
	firstNumber uint64
	region      string
	// viewerID is that of token.
	viewerID uint64
	// targetDuration is the least EXT-X-TARGETDURATION, from the query of a redirected playlist request.
	targetDuration time.Duration
	// startNumber is the oldest segment of a rewind session at its entry, from the query, or 0 if that is unknown.
	startNumber uint64
	// partTarget is the least PART-TARGET, from the query, or 0 if the session has no parts.
	partTarget time.Duration
	// isChromium is true for Chromium's own player, by the request's headers.
	isChromium bool
	// needsFillers is true for a player that passes a jump of the media sequence numbers only with fillers.
	needsFillers bool
	// isGStreamer is true for the player whose fillers need minFillerDelay.
	isGStreamer bool
	// query is that of the request, and read-only.
	query url.Values
}

// getStartNumber returns the oldest segment that counts for the session's target duration. With 0, all count.
func (p sessionPath) getStartNumber() uint64 { return cmp.Or(p.firstNumber, p.startNumber) }

// getSlotClaims returns the claims that identify the session's slot.
func (p sessionPath) getSlotClaims() token.Claims {
	return token.Claims{ViewerID: p.viewerID, Stream: p.stream}
}

func (p sessionPath) buildPath(file string) string {
	return fmt.Sprintf("/hls/%s/s/%s/%d/%s/%s", p.stream,
		url.PathEscape(api.JoinTokenAndSignature(p.token, p.signature)), p.firstNumber, url.PathEscape(p.region), url.PathEscape(file))
}

// buildPlaylistURL returns the media playlist of rendition on the node at baseURL.
func (p sessionPath) buildPlaylistURL(baseURL, rendition string) string {
	return baseURL + p.buildPath(api.JoinSessionFile(rendition, playlistFile)) + p.formatQuery()
}

// parseSessionPath returns the path values of api.RouteHLSSession. The token must be authentic
// and for the stream. It may have expired, because a player never changes its URL.
func parseSessionPath(request *http.Request, signer *token.Signer) (sessionPath, token.Claims, error) {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return sessionPath{}, token.Claims{}, err
	}
	path := sessionPath{stream: stream, region: request.PathValue("region")}
	path.rendition, _ = api.SplitSessionFile(request.PathValue("file"))
	if path.rendition != "" {
		if err := segment.ValidateRenditionName(path.rendition); err != nil {
			return sessionPath{}, token.Claims{}, api.NewInvalidRequest("%v", err)
		}
	}
	path.key = cluster.FormatReplicaKey(stream, path.rendition)
	path.token, path.signature = api.SplitTokenAndSignature(request)
	if path.firstNumber, err = strconv.ParseUint(request.PathValue("first"), 10, 64); err != nil {
		return sessionPath{}, token.Claims{}, api.NewInvalidRequest("first segment %q is not a number", request.PathValue("first"))
	}
	claims, err := signer.VerifyToken(path.token, time.Now())
	if errors.Is(err, token.ErrInvalid) || claims.Stream != stream {
		return sessionPath{}, token.Claims{}, api.NewProblem(http.StatusForbidden, api.ProblemUnauthorized,
			"the token in the path is not valid for stream %s; open /hls/%s/index.m3u8", stream, stream)
	}
	if request.URL.RawQuery != "" {
		path.query = request.URL.Query()
	}
	path.viewerID, path.targetDuration = claims.ViewerID, time.Duration(parseQueryNumber(path.query, queryTargetDuration, 8))*time.Second
	path.startNumber, path.isChromium = parseQueryNumber(path.query, queryStartNumber, 64), isChromiumPlayer(request)
	path.partTarget = parsePartTarget(path.query)
	path.needsFillers = needsFillers(request)
	path.isGStreamer = isGStreamer(request)
	return path, claims, nil
}

// parseQueryNumber returns 0 for a missing or malformed value, and the largest number of bitSize bits for a larger one.
func parseQueryNumber(query url.Values, name string, bitSize int) (number uint64) {
	if text := query.Get(name); text != "" { // An error would allocate.
		number, _ = strconv.ParseUint(text, 10, bitSize)
	}
	return number
}

// newSessionRequest takes a missing or malformed hop count in query as 0.
func newSessionRequest(stream, signedToken, region string, query url.Values) delivery.SessionRequest {
	hops := parseQueryNumber(query, api.QueryHops, 8)
	request := delivery.SessionRequest{
		Stream: stream, Token: signedToken, Region: region, Hops: int(hops),
		Policy: delivery.ClientPolicy{KeepsToken: true, NamesContent: true, NeedsPredecessors: true},
	}
	if hops > 0 && query.Has(api.QueryStale) {
		request.StaleOrigin = delivery.ParseStaleOrigin(query.Get(api.QueryStale))
	}
	return request
}

// buildRedirectURL returns the URL of path at the target of redirect. It modifies query.
func buildRedirectURL(redirect *delivery.Redirect, resource, path string, query url.Values) string {
	query.Del(api.QueryHops)
	query.Del(api.QueryStale)
	query.Del(api.QueryToken)
	if !query.Has(queryPartTarget) { // The request may have waited here already. A player of parts sends every reload through its first server.
		query.Del(api.QueryAwaitedSegment)
		query.Del(api.QueryPolledSegment)
		query.Del(queryAwaitedPart)
	}
	if !redirect.Moved || resource == resourceEntry {
		query.Set(api.QueryHops, strconv.Itoa(redirect.Hops))
		if redirect.StaleOrigin != delivery.StaleNowhere {
			query.Set(api.QueryStale, redirect.StaleOrigin.FormatQueryValue())
		}
	} else if redirect.Hops > 1 {
		// A player keeps the session URL of a move, where a count would only grow. A reset would leave a cycle without a limit.
		query.Set(api.QueryHops, strconv.Itoa(redirect.Hops-1))
	}
	if redirect.Token != "" && (resource == resourceEntry || redirect.Target.Role == cluster.RoleDirectory) {
		query.Set(api.QueryToken, redirect.Token) // An entry's path has none, and a directory node does not read the path.
	}
	if len(query) == 0 {
		return redirect.Target.PublicURL + path
	}
	return redirect.Target.PublicURL + path + "?" + query.Encode()
}

// getDefaultKey returns the replica key of the stream's default rendition.
func (p sessionPath) getDefaultKey() cluster.ReplicaKey {
	return cluster.FormatReplicaKey(p.stream, "")
}
