package events

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// maxWaitTime is how long a read waits for an event.
	maxWaitTime = 2 * time.Second
	// etcdTimeout bounds one operation on the feed, including an election.
	etcdTimeout = 5 * time.Second
)

// Options configures a Feed.
type Options struct {
	Self    cluster.NodeID
	Roster  cluster.RosterSource
	Store   *metadata.EventStore
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Feed serves the event feed, and sequences it while this node ranks among the first sequencerCount directory nodes.
type Feed struct {
	options Options
	metrics sequencerMetrics
	// changed is closed and replaced after each change of the feed.
	changed atomic.Pointer[chan struct{}]
	// reads coalesces the reads that one change causes for the clients of one cursor.
	reads singleflight.Group
}

// NewFeed returns a Feed. The caller must call Run.
func NewFeed(options Options) *Feed {
	feed := &Feed{options: options, metrics: newSequencerMetrics(options.Metrics)}
	feed.changed.Store(new(make(chan struct{})))
	return feed
}

// Run returns after ctx ends.
func (f *Feed) Run(ctx context.Context) error {
	var watch sync.WaitGroup
	defer watch.Wait()
	watch.Go(func() {
		f.options.Store.WatchEventFeed(ctx, func() { close(*f.changed.Swap(new(make(chan struct{})))) })
	})
	cluster.RunPerKey(ctx, f.options.Roster, f.listOwnRanks, f.runSequencer)
	return nil
}

// RegisterRoutes adds api.RouteListEvents to mux.
func (f *Feed) RegisterRoutes(mux *access.Mux) {
	mux.Handle(api.RouteListEvents, access.ClassAdmin, api.NewJSONHandler(func(request *http.Request) (api.EventPage, error) {
		limit, err := api.GetPageLimit(request)
		if err != nil {
			return api.EventPage{}, err
		}
		return f.WaitForEvents(request.Context(), request.URL.Query().Get(api.QueryAfter), limit)
	}))
}

// WaitForEvents is metadata.EventStore.ReadEvents with a wait of up to maxWaitTime for an event. api.CursorLatest does not wait.
func (f *Feed) WaitForEvents(ctx context.Context, after string, limit int) (api.EventPage, error) {
	deadline := time.Now().Add(maxWaitTime)
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	changed := *f.changed.Load()
	page, err := f.options.Store.ReadEvents(ctx, after, limit)
	for err == nil && len(page.Events) == 0 && after != api.CursorLatest {
		if err := timing.WaitForChange(ctx, changed, time.Until(deadline)); err != nil || !notify.IsClosed(changed) {
			return page, nil //nolint:nilerr // The empty page is still a correct answer.
		}
		changed = *f.changed.Load()
		page, err = f.readSharedPage(ctx, changed, after, limit)
	}
	return page, err
}

// readSharedPage returns the result of a read that has started since changed became current. Callers must not modify the events.
func (f *Feed) readSharedPage(ctx context.Context, changed chan struct{}, after string, limit int) (api.EventPage, error) {
	results := f.reads.DoChan(fmt.Sprintf("%p %d %s", changed, limit, after), func() (any, error) {
		defer runtime.KeepAlive(changed) // Its address is in the key.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), etcdTimeout)
		defer cancel()
		return f.options.Store.ReadEvents(ctx, after, limit)
	})
	select {
	case result := <-results:
		return result.Val.(api.EventPage), result.Err
	case <-ctx.Done():
		return api.EventPage{}, ctx.Err()
	}
}
