package admin

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// TakedownRecovery stops playback at a server that starts after a loss of etcd's data, until it has merged the takedowns
// of a majority of the hosts. Their registrations bring the private streams. See journal/bug-missed-takedown-after-etcd-loss.md.
type TakedownRecovery struct {
	Self cluster.Member
	// ListServers is metadata.Client.ListRecoveryServers.
	ListServers func(context.Context) ([]cluster.Member, error)
	Table       TakedownTable
	// Transport reaches the listener of Protocol on other servers.
	Transport http.RoundTripper
	// IsComplete belongs to the process, and outlasts the restart of its services after a restore.
	IsComplete *atomic.Bool
}

// Run completes the recovery, unless ctx ends first.
func (r TakedownRecovery) Run(ctx context.Context) error {
	var answeredHosts sync.Map
	answeredHosts.Store(getWitness(r.Self), true)
	for attempt := 0; !r.IsComplete.Load(); attempt++ {
		if servers, err := r.ListServers(ctx); err == nil && r.pollHosts(ctx, servers, &answeredHosts, attempt) {
			r.IsComplete.Store(true)
		} else if !timing.SleepFor(ctx, timeouts.ProofInterval) {
			break
		}
	}
	return nil
}

// pollHosts polls one server of each witness that answeredHosts lacks, and reports whether a majority has answered.
func (r TakedownRecovery) pollHosts(ctx context.Context, servers []cluster.Member, answeredHosts *sync.Map, attempt int) bool {
	var members []cluster.Member
	for _, server := range servers {
		server.Role, server.Region = cluster.RoleServer, r.Self.Region // The region of an unregistered server is unknown.
		members = append(members, server)
	}
	roster := cluster.NewRoster(members)
	witnesses := selectWitnesses(roster, r.Self)
	hasAnswered := func(host witness) bool {
		_, found := answeredHosts.Load(host)
		return found
	}
	var polls sync.WaitGroup
	for _, host := range witnesses.listOtherHosts(r.Self) {
		if hasAnswered(host) {
			continue
		}
		polls.Go(func() {
			polled := listPolledServers(roster, r.Self, host)
			if server := polled[attempt%len(polled)]; server.Live { // Only a current registration has the server's private streams.
				if _, err := pollTakedowns(ctx, r.Transport, r.Table, server.ID, ""); err == nil {
					answeredHosts.Store(host, true)
				}
			}
		})
	}
	polls.Wait()
	_, hasHostMajority, _ := witnesses.countAnswers(hasAnswered)
	return hasHostMajority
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
			api.SetPlaybackHeaders(writer.Header())
			api.WriteError(writer, api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
				"server %s has started without etcd's data and awaits a majority of the hosts, so it cannot tell whether the stream is private or taken down", r.Self.ID))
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
