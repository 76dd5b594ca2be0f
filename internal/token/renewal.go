package token

import (
	"errors"
	"net/http"
	"net/url"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// RenewOnRefusal sets the Link header of the response to a live request that has ended with err,
// if err is a refusal and the request's token is valid. The Link has the same claims with a new
// expiry, so a displaced viewer keeps its rank while it retries, and nobody gains one. A viewer
// that is refused for its own link is not displaced.
func (s *Signer) RenewOnRefusal(header http.Header, request *http.Request, err error) {
	problem, isProblem := errors.AsType[*api.Problem](err)
	if isProblem && (problem.Status != http.StatusServiceUnavailable || problem.Type == api.ProblemSlowLink) {
		return
	}
	query, now := request.URL.Query(), time.Now()
	claims, err := s.VerifyToken(query.Get(api.QueryToken), now)
	if err != nil {
		return
	}
	if claims.ExpiresAt = now.Add(Lifetime); claims.TransferTime == 0 {
		claims.PendingBytes = 0 // No segment is sent with this token.
	}
	query.Set(api.QueryToken, s.SignToken(claims))
	query.Del(api.QueryHops)
	query.Del(api.QueryForwarded)
	link := url.URL{Path: request.URL.Path, RawQuery: query.Encode()}
	header.Set("Link", "<"+link.String()+`>; rel="next"`)
}
