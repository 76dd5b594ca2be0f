package admin

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/token"
)

// TakedownRecovery stops playback at a server that starts after a loss of etcd's data, until it has merged the takedowns
// of every former server. Their registrations bring the private streams. See journal/bug-missed-takedown-after-etcd-loss.md.
type TakedownRecovery struct {
	Self cluster.Member
	// ListServers is metadata.Client.ListRecoveryServers.
	ListServers func(context.Context) ([]cluster.Member, error)
	Table       TakedownTable
	Signer      *token.Signer
	// Transport reaches the listener of Protocol on other servers.
	Transport http.RoundTripper
	// IsComplete belongs to the process, and outlasts the restart of its services after a restore.
	IsComplete *atomic.Bool
}

// Run completes the recovery, unless ctx ends first.
func (r TakedownRecovery) Run(ctx context.Context) error {
	var answered sync.Map
	answered.Store(r.Self.ID, true)
	for !r.IsComplete.Load() {
		if servers, err := r.ListServers(ctx); err == nil && r.pollServers(ctx, servers, &answered) {
			r.IsComplete.Store(true)
		} else if !timing.SleepFor(ctx, timeouts.ProofInterval) {
			break
		}
	}
	return nil
}

// pollServers polls each of servers whose ID answered lacks, and reports whether all have answered. No quorum is
// sufficient, because a takedown is confirmed once a single server has it on disk.
func (r TakedownRecovery) pollServers(ctx context.Context, servers []cluster.Member, answered *sync.Map) bool {
	isPending := func(server cluster.Member) bool {
		_, found := answered.Load(server.ID)
		return !found
	}
	var polls sync.WaitGroup
	for _, server := range servers {
		if server.Live && isPending(server) { // Only a current registration has the server's private streams.
			polls.Go(func() {
				if _, err := pollTakedowns(ctx, r.Transport, r.Table, server.ID, ""); err == nil {
					answered.Store(server.ID, true)
				}
			})
		}
	}
	polls.Wait()
	return !slices.ContainsFunc(servers, isPending)
}

// NewGuard returns a handler that answers 503 to each playback request until the recovery is complete. A request that
// has waited for that goes to recheck instead of next, because its stream may have turned out to be private.
func (r TakedownRecovery) NewGuard(next, recheck http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	for _, route := range api.ListPlaybackRoutes() {
		mux.HandleFunc(route, func(writer http.ResponseWriter, request *http.Request) {
			if waitUntilCurrent(request.Context(), r.IsComplete.Load) {
				recheck.ServeHTTP(writer, request)
				return
			}
			problem := api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
				"server %s has started without etcd's data and awaits the other servers, so it cannot tell whether the stream is private or taken down", r.Self.ID)
			api.SetPlaybackHeaders(writer.Header())
			r.Signer.RenewOnRefusal(writer.Header(), request.URL, problem)
			api.WriteError(writer, problem)
		})
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if r.IsComplete.Load() {
			next.ServeHTTP(writer, request)
			return
		}
		mux.ServeHTTP(writer, request)
	})
}
