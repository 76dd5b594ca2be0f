package admin

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// The pause between two rankings grows with their cost, so that they take a bounded share of a core (journal/browsing-and-usage.md).
	minRankingInterval       = 500 * time.Millisecond
	rankingIntervalPerStream = 150 * time.Microsecond
	rankingIntervalPerServer = time.Millisecond
	// rankingIdleTime is how long after the last request a node keeps its ranking current.
	rankingIdleTime = 5 * time.Minute
	// rankingLifetime is how long the later pages of a list can use the order of its first page.
	rankingLifetime = time.Minute
)

// rankedStream is one position in the order by viewers.
type rankedStream struct {
	viewerCount int
	name        string
}

func compareRanks(a, b rankedStream) int {
	if a.viewerCount != b.viewerCount {
		return cmp.Compare(b.viewerCount, a.viewerCount)
	}
	return cmp.Compare(a.name, b.name)
}

// ranking is the live streams of one instant, by viewers. It is immutable.
type ranking struct {
	id        uint64
	countedAt time.Time
	streams   []rankedStream
}

// rankingState is immutable.
type rankingState struct {
	// rankings are those within rankingLifetime, newest first.
	rankings []ranking
	// report and isUnconfirmed belong to the newest ranking.
	report        streamReport
	isUnconfirmed bool
}

// ranker has the state of RunRanking. A request reads it, and polls no node.
type ranker struct {
	requested chan struct{}

	mu          sync.Mutex // Guards the fields below.
	requestedAt time.Time
	// state is nil while the ranker is idle. ready is closed once it is set.
	state *rankingState
	ready chan struct{}
}

func newRanker() *ranker {
	return &ranker{requested: make(chan struct{}, 1), ready: make(chan struct{})}
}

// waitForState waits only if the ranker is idle.
func (r *ranker) waitForState(ctx context.Context) (*rankingState, error) {
	for {
		r.mu.Lock()
		state, ready := r.state, r.ready
		r.requestedAt = time.Now()
		r.mu.Unlock()
		if state != nil {
			return state, nil
		}
		notify.SendSignal(r.requested)
		select {
		case <-ready:
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for the viewer counts: %w", ctx.Err())
		}
	}
}

func (r *ranker) publishState(state *rankingState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state == nil {
		close(r.ready)
	}
	r.state = state
}

// stopIfIdle must follow publishState.
func (r *ranker) stopIfIdle() (isIdle bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if isIdle = time.Since(r.requestedAt) > rankingIdleTime; isIdle {
		r.state, r.ready = nil, make(chan struct{})
	}
	return isIdle
}

// RunRanking keeps the list by viewers current while clients ask for it, until ctx ends.
func (s *Service) RunRanking(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.ranker.requested:
		}
		for state, isActive := new(rankingState), true; isActive; {
			state = s.rankStreams(ctx, state.rankings)
			s.ranker.publishState(state)
			serverCount := len(state.report.roster.ListMembers(cluster.RoleServer, cluster.AllRegions))
			interval := minRankingInterval + time.Duration(len(state.rankings[0].streams))*rankingIntervalPerStream + time.Duration(serverCount)*rankingIntervalPerServer
			isActive = timing.SleepFor(ctx, interval) && !s.ranker.stopIfIdle()
		}
	}
}

func (s *Service) rankStreams(ctx context.Context, earlier []ranking) *rankingState {
	newest := ranking{id: rand.Uint64(), countedAt: time.Now()}
	report, isUnconfirmed := s.collectAllStreams(ctx, cacheLifetime)
	names := s.options.Directory.ListLiveStreams()
	newest.streams = make([]rankedStream, len(names))
	for index, name := range names {
		newest.streams[index] = rankedStream{report.ViewerCounts[name], name}
	}
	slices.SortFunc(newest.streams, compareRanks)
	state := &rankingState{rankings: []ranking{newest}, report: report, isUnconfirmed: isUnconfirmed}
	for _, kept := range earlier {
		if time.Since(kept.countedAt) < rankingLifetime {
			state.rankings = append(state.rankings, kept)
		}
	}
	return state
}

// rankCursor is the last element of a page, in the ranking rankingID.
type rankCursor struct {
	rankingID uint64
	rankedStream
}

func (c rankCursor) String() string {
	return fmt.Sprintf("%x.%d.%s", c.rankingID, c.viewerCount, c.name)
}

func parseRankCursor(text string) (cursor rankCursor, err error) {
	idText, rest, _ := strings.Cut(text, ".")
	countText, name, _ := strings.Cut(rest, ".")
	cursor.rankingID, _ = strconv.ParseUint(idText, 16, 64) // The comparison below detects each error.
	cursor.viewerCount, _ = strconv.Atoi(countText)
	if cursor.name, err = api.ParseStreamName(name); err != nil || cursor.String() != text {
		return rankCursor{}, api.NewInvalidRequest("%s is %.120q, expected the value of next of a page with %s=%s", api.QueryAfter, text, api.QuerySort, api.SortByViewers)
	}
	return cursor, nil
}

// listRankedStreams omits the streams that have ended since their ranking. Without the ranking of its cursor, a page
// continues at the cursor's viewer count in the newest one.
func (s *Service) listRankedStreams(request *http.Request, limit int) (page api.StreamPage, err error) {
	var cursor rankCursor
	if after := request.URL.Query().Get(api.QueryAfter); after != "" {
		if cursor, err = parseRankCursor(after); err != nil {
			return page, err
		}
	}
	state, err := s.ranker.waitForState(request.Context())
	if err := cmp.Or(err, s.checkListComplete()); err != nil {
		return page, err
	}
	used := state.rankings[max(slices.IndexFunc(state.rankings, func(kept ranking) bool { return kept.id == cursor.rankingID }), 0)]
	remaining := used.streams
	if cursor.name != "" {
		start, isFound := slices.BinarySearchFunc(remaining, cursor.rankedStream, compareRanks)
		if remaining = remaining[start:]; isFound {
			remaining = remaining[1:]
		}
	}
	page = api.StreamPage{
		Streams: []api.StreamSummary{}, CountedAt: used.countedAt.UTC(), UnreachableRegions: state.report.UnreachableRegions, Unconfirmed: state.isUnconfirmed,
	}
	for _, ranked := range remaining {
		summary := s.summarizeStream(state.report, ranked.name)
		if !summary.Live {
			continue
		}
		if len(page.Streams) == limit {
			page.Next = cursor.String()
			break
		}
		summary.ViewerCount, summary.Unconfirmed = ranked.viewerCount, state.isUnconfirmed
		page.Streams, cursor = append(page.Streams, summary), rankCursor{used.id, ranked}
	}
	return page, nil
}
