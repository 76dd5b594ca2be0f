package token

import (
	"errors"
	"net/http"
	"net/url"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// RenewExpiry prepares c for a token that is issued at now.
func (c *Claims) RenewExpiry(now time.Time) { c.ExpiresAt = now.Add(Lifetime) }

// RenewOnRefusal sets the Link header of the response to a live request that has ended with err,
// if err is a refusal and the request's token is valid. The Link has the same claims with a new
// expiry, so a displaced viewer keeps its priority while it retries, and nobody gains any. A viewer
// that is refused for its own link is not displaced.
func (s *Signer) RenewOnRefusal(header http.Header, requestURL *url.URL, err error) {
	problem, isProblem := errors.AsType[*api.Problem](err)
	if requestURL.RawQuery == "" || isProblem && (problem.Status != http.StatusServiceUnavailable || problem.Type == api.ProblemSlowLink) {
		return
	}
	query, now := requestURL.Query(), time.Now()
	claims, err := s.VerifyToken(query.Get(api.QueryToken), now)
	if err != nil {
		return
	}
	claims.RenewExpiry(now)
	query.Set(api.QueryToken, s.SignToken(claims))
	query.Del(api.QueryHops)
	query.Del(api.QueryForwarded)
	link := url.URL{Path: requestURL.Path, RawQuery: query.Encode()}
	header.Set("Link", "<"+link.String()+`>; rel="next"`)
}
