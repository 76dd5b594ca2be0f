package directory

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
)

// retryShardCount spreads the lookups that have a token over that many locks.
const retryShardCount = 64

// retryLog keeps the priority of a displaced viewer that repeats one token instead of following the
// Link of its refusals. It remembers who has asked with a valid token, for token.Lifetime after
// each request.
type retryLog [retryShardCount]retryShard

type retryShard struct {
	mu sync.Mutex // Guards the fields below.
	// current and previous hold the time of each viewer's last lookup. They rotate at rotatesAt.
	current, previous map[uint64]time.Time
	rotatesAt         time.Time
}

// recordLookup reports whether the viewer has the priority of a displaced one, and if so extends it.
func (l *retryLog) recordLookup(now time.Time, viewerID uint64, isTokenValid bool) bool {
	return l[viewerID>>1%retryShardCount].recordLookup(now, viewerID, isTokenValid) // Every ID is odd.
}

func (l *retryShard) recordLookup(now time.Time, viewerID uint64, isTokenValid bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !now.Before(l.rotatesAt) {
		l.current, l.previous, l.rotatesAt = make(map[uint64]time.Time), l.current, now.Add(token.Lifetime)
	}
	if !isTokenValid && now.Sub(l.current[viewerID]) > token.Lifetime && now.Sub(l.previous[viewerID]) > token.Lifetime {
		return false
	}
	l.current[viewerID] = now
	return true
}

// renewRetriedToken replaces the token in request if it has expired while its viewer kept asking, or during an outage of
// this node. The next node may know of neither.
func (s *Service) renewRetriedToken(request *http.Request) {
	if !strings.Contains(request.URL.RawQuery, api.QueryToken+"=") {
		return
	}
	query, now := request.URL.Query(), time.Now()
	claims, err := s.options.Signer.VerifyToken(query.Get(api.QueryToken), now)
	if errors.Is(err, token.ErrInvalid) || !s.retries.recordLookup(now, claims.ViewerID, err == nil) || !now.After(claims.ExpiresAt) {
		return
	}
	claims.RenewExpiry(now)
	query.Set(api.QueryToken, s.options.Signer.SignToken(claims))
	request.URL.RawQuery = query.Encode()
}
