package admin

import (
	"context"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

const (
	pathTakedowns = "/takedowns"
	// queryKnownDigest is repeated for each set of takedowns that the caller has already merged.
	queryKnownDigest = "known"
	// maxViewAge is how long a server delivers stored segments after its takedowns were last confirmed.
	maxViewAge = timeouts.FreshnessBound
	// maxEtcdSilence exceeds the interval of lease renewals. After it, the server polls its witnesses.
	maxEtcdSilence = maxViewAge / 2
	// viewWaitTime gives a server that has just resumed from a pause the time for one poll.
	viewWaitTime      = timeouts.ProofInterval + timeouts.PathAllowance
	viewCheckInterval = 100 * time.Millisecond
)

// TakedownSource is a server's view of etcd.
type TakedownSource interface {
	cluster.RosterSource
	GetLastContact() time.Time
	ListTakedowns(ctx context.Context) (map[string]metadata.Takedown, error)
}

// TakedownTable has the takedowns that a server has applied, by stream.
type TakedownTable interface {
	// GetTakedowns returns a map that is never modified.
	GetTakedowns() map[string]metadata.Takedown
	ApplyTakedowns(added map[string]metadata.Takedown)
}

// TakedownView stops the delivery of stored segments at a server that may have missed a takedown. That is one which
// reaches neither etcd nor a quorum of its witnesses. See journal/bug-cut-off-servers-serve-takedown.md.
type TakedownView struct {
	self      cluster.Member
	source    TakedownSource
	table     TakedownTable
	transport http.RoundTripper
	// watchedAt is the latest contact with etcd at which the watch of the takedowns was not behind.
	watchedAt atomic.Pointer[time.Time]
	witnesses atomic.Pointer[witnessSet]
	// answeredAt has, for each witness, the send time of the latest poll that it has answered.
	answeredAt sync.Map
}

// takedownList is the answer to a poll.
type takedownList struct {
	Digest string `json:"digest"`
	// Takedowns is nil if the caller knows Digest.
	Takedowns map[string]metadata.Takedown `json:"takedowns,omitempty"`
}

// NewTakedownView returns the view of the server self. transport reaches the listener of Protocol on other servers.
func NewTakedownView(self cluster.Member, source TakedownSource, table TakedownTable, transport http.RoundTripper) *TakedownView {
	view := &TakedownView{self: self, source: source, table: table, transport: transport}
	view.watchedAt.Store(new(time.Time))
	view.witnesses.Store(new(witnessSet))
	return view
}

// Run keeps the view current until ctx ends. It must start together with the watch that fills the table.
func (v *TakedownView) Run(ctx context.Context) error {
	v.watchedAt.Store(new(time.Now()))
	var polls sync.WaitGroup
	defer polls.Wait()
	polls.Go(func() { cluster.RunPerKey(ctx, v.source, v.updateWitnesses, v.pollWitness) })
	for timing.WaitForTick(ctx, viewCheckInterval) {
		contactAt := v.source.GetLastContact()
		if contactAt.Sub(*v.watchedAt.Load()) >= maxViewAge { // A lease can be renewed before the watch has resumed.
			takedowns, err := v.source.ListTakedowns(ctx)
			if err != nil {
				timing.SleepFor(ctx, timeouts.ProofInterval)
				continue
			}
			v.table.ApplyTakedowns(takedowns)
		}
		v.watchedAt.Store(&contactAt)
	}
	return nil
}

// updateWitnesses returns the hosts to poll.
func (v *TakedownView) updateWitnesses(roster *cluster.Roster) []witness {
	witnesses := selectWitnesses(roster, v.self)
	v.witnesses.Store(&witnesses)
	return witnesses.listOtherHosts(v.self)
}

// getWatchAge also covers a suspension of the machine, which backdates the last contact.
func (v *TakedownView) getWatchAge() time.Duration {
	return max(time.Since(*v.watchedAt.Load()), time.Since(v.source.GetLastContact()))
}

// pollWitness merges the takedowns of one server of host while etcd is silent, and of the next after an error.
func (v *TakedownView) pollWitness(ctx context.Context, host witness) {
	defer v.answeredAt.Delete(host)
	var digest string
	for serverIndex := 0; timing.WaitForTick(ctx, timeouts.ProofInterval); {
		if v.getWatchAge() < maxEtcdSilence {
			continue
		}
		servers := listPolledServers(v.source.GetRoster(), v.self, host)
		if len(servers) == 0 {
			continue
		}
		sentAt := time.Now()
		polledDigest, err := pollTakedowns(ctx, v.transport, v.table, servers[serverIndex%len(servers)].ID, digest)
		if err != nil {
			serverIndex++
			continue
		}
		digest = polledDigest
		v.answeredAt.Store(host, sentAt)
	}
}

// pollTakedowns merges the takedowns of server id into table, unless their digest is mergedDigest. It returns their digest.
// deliveryTimeout limits only the time without progress, because the size of the answer has no bound.
func pollTakedowns(ctx context.Context, transport http.RoundTripper, table TakedownTable, id cluster.NodeID, mergedDigest string) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(deliveryTimeout, cancel)
	defer idleTimer.Stop()
	transport = progressTransport{next: transport, reportProgress: func() { idleTimer.Reset(deliveryTimeout) }}
	query := url.Values{queryKnownDigest: {mergedDigest, computeTakedownDigest(table.GetTakedowns())}}
	list, err := callNode[takedownList](ctx, transport, http.MethodGet, id, pathTakedowns+"?"+query.Encode())
	if err != nil {
		return "", err
	}
	if list.Takedowns != nil {
		table.ApplyTakedowns(list.Takedowns)
	}
	return list.Digest, nil
}

func computeTakedownDigest(takedowns map[string]metadata.Takedown) string {
	var sum uint64
	for stream, takedown := range takedowns {
		sum += xxh3.HashStringSeed(stream, takedown.Epoch)
	}
	return strconv.FormatUint(sum, 16)
}

// NewPollHandler adds the route that other servers poll to next.
func (v *TakedownView) NewPollHandler(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle("GET "+pathTakedowns, api.NewJSONHandler(func(request *http.Request) (takedownList, error) {
		takedowns := v.table.GetTakedowns()
		list := takedownList{Digest: computeTakedownDigest(takedowns)}
		if !slices.Contains(request.URL.Query()[queryKnownDigest], list.Digest) {
			list.Takedowns = takedowns
		}
		return list, nil
	}))
	return mux
}

func (v *TakedownView) isCurrent() bool {
	if v.getWatchAge() < maxViewAge {
		return true
	}
	ownHost := getWitness(v.self)
	return v.witnesses.Load().hasQuorum(func(host witness) bool {
		answeredAt, found := v.answeredAt.Load(host)
		return host == ownHost || (found && time.Since(answeredAt.(time.Time)) < maxViewAge)
	})
}

// NewGuard returns a handler that answers 503 to each request for a stored segment while the view is not current. Live
// requests and playlists need a freshness proof instead, and must still get their redirects.
func (v *TakedownView) NewGuard(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	for _, route := range []string{api.RouteSegment, api.RouteHLSSession} {
		mux.HandleFunc(route, func(writer http.ResponseWriter, request *http.Request) {
			if slices.Contains([]string{".m3u8", ".json"}, path.Ext(request.PathValue("file"))) || waitUntilCurrent(request.Context(), v.isCurrent) {
				next.ServeHTTP(writer, request)
				return
			}
			api.SetPlaybackHeaders(writer.Header())
			api.WriteError(writer, api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
				"server %s reaches neither etcd nor a majority of the hosts and regions, so it cannot tell whether the stream is private or taken down", v.self.ID))
		})
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if v.isCurrent() {
			next.ServeHTTP(writer, request)
			return
		}
		mux.ServeHTTP(writer, request)
	})
}

func waitUntilCurrent(ctx context.Context, isCurrent func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, viewWaitTime)
	defer cancel()
	for !isCurrent() {
		if !timing.SleepFor(ctx, viewCheckInterval) {
			return false
		}
	}
	return true
}
