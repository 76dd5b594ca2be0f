// Package accesstest provides the access checks for tests of other packages.
package accesstest

import (
	"net/http"
	"sync"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// AdminToken authorizes the admin routes of NewMux.
const AdminToken = "admin-token"

// PlaybackSecret is the only playback secret of Policies.
const PlaybackSecret = "0123456789abcdef"

type openGuard struct{}

func (openGuard) ServeViewer(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	next.ServeHTTP(writer, request)
}

// NewMux returns a Mux that admits every viewer.
func NewMux() *access.Mux {
	return access.NewMux(access.Options{Viewers: openGuard{}, AdminToken: AdminToken})
}

// Policies is an access.PolicyStore in memory. The zero value has no takedown and no private stream.
type Policies struct {
	mu       sync.Mutex // Guards byStream.
	byStream map[string]access.Policy
}

// GetPolicy implements access.PolicySource.
func (p *Policies) GetPolicy(stream string) access.Policy {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.byStream[stream]
}

// GetSecrets implements access.PolicySource.
func (p *Policies) GetSecrets() credentials.Secrets {
	return credentials.Secrets{[]byte(PlaybackSecret)}
}

// MergePolicy implements access.PolicyStore.
func (p *Policies) MergePolicy(stream string, policy access.Policy) {
	policy.IsPrivate = false
	p.AddPolicy(stream, policy)
}

// AddPolicy applies a change, as etcd or a revocation would.
func (p *Policies) AddPolicy(stream string, policy access.Policy) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byStream == nil {
		p.byStream = make(map[string]access.Policy)
	}
	p.byStream[stream] = access.CombinePolicies(p.byStream[stream], policy)
}
