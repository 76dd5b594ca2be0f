package admin

import (
	"context"
	"net/http"
	"net/url"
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

// TakedownRecovery stops playback at a server that starts after a loss of etcd's data, until it has merged the takedowns
// of every former server. Their registrations bring the private streams. See journal/bug-missed-takedown-after-etcd-loss.md.
type TakedownRecovery struct {
	Self cluster.Member
	// ListServers fails until every former server has reported.
	ListServers func(context.Context) ([]cluster.Member, error)
	Table       TakedownTable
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

const (
	pathTakedowns = "/takedowns"
	// queryKnownDigest is repeated for each set of takedowns that the caller has already merged.
	queryKnownDigest = "known"
)

// TakedownTable has the takedowns that a server has applied, by stream.
type TakedownTable interface {
	// GetTakedowns returns a map that is never modified.
	GetTakedowns() map[string]metadata.Takedown
	ApplyTakedowns(added map[string]metadata.Takedown)
}

// takedownList is the answer to a poll.
type takedownList struct {
	Digest string `json:"digest"`
	// Takedowns is nil if the caller knows Digest.
	Takedowns map[string]metadata.Takedown `json:"takedowns,omitempty"`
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
func NewPollHandler(next http.Handler, table TakedownTable) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle("GET "+pathTakedowns, api.NewJSONHandler(func(request *http.Request) (takedownList, error) {
		takedowns := table.GetTakedowns()
		list := takedownList{Digest: computeTakedownDigest(takedowns)}
		if !slices.Contains(request.URL.Query()[queryKnownDigest], list.Digest) {
			list.Takedowns = takedowns
		}
		return list, nil
	}))
	return mux
}
