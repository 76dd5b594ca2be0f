package streamlog

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/transport/peer"
)

const (
	// pinInterval is the least time between two reports of one segment, and the timeout of each. It leaves
	// over 20 s of ownership.PinDuration after each refusal.
	pinInterval = 2 * time.Second
	// maxPinReports bounds the running reports, and separately the waiting ones. Further refusals are not reported.
	maxPinReports = 8192
)

// FetchReporter tells the servers that store a segment of each failed fetch, so that the segment outlasts the client's retry.
type FetchReporter struct {
	holders     *holderPool
	listServers func(ctx context.Context, stream string) []string
	reports     chan segmentKey
	pendingKeys sync.Map // The segmentKey of each waiting or running report.
}

// NewFetchReporter returns the FetchReporter of a node that stores no segments. The caller must call Run.
func NewFetchReporter(network *peer.Network, listServers func(ctx context.Context, stream string) []string) *FetchReporter {
	return newFetchReporter(newHolderPool(network, "", nil), listServers)
}

func newFetchReporter(holders *holderPool, listServers func(context.Context, string) []string) *FetchReporter {
	return &FetchReporter{holders: holders, listServers: listServers, reports: make(chan segmentKey, maxPinReports)}
}

// ReportFetch ignores a result that needs no retry: nil, a status below 500, or the client's cancellation. It does not block.
func (r *FetchReporter) ReportFetch(stream string, number uint64, result error) {
	problem, isProblem := errors.AsType[*api.Problem](result)
	if result == nil || errors.Is(result, context.Canceled) || isProblem && problem.Status < http.StatusInternalServerError {
		return
	}
	key := segmentKey{stream: strings.Clone(stream), number: number} // The name may be a part of a reused request.
	if _, isPending := r.pendingKeys.LoadOrStore(key, nil); isPending {
		return
	}
	select {
	case r.reports <- key:
	default:
		r.pendingKeys.Delete(key)
	}
}

// Run sends the reports until ctx ends, and then closes the connections.
func (r *FetchReporter) Run(ctx context.Context) error {
	defer r.holders.closeConnections()
	var reports errgroup.Group
	reports.SetLimit(maxPinReports)
	for {
		select {
		case <-ctx.Done():
			return reports.Wait()
		case key := <-r.reports:
			reports.Go(func() error {
				r.pinSegment(ctx, key)
				r.pendingKeys.Delete(key)
				return nil
			})
		}
	}
}

// pinSegment returns after pinInterval.
func (r *FetchReporter) pinSegment(ctx context.Context, key segmentKey) {
	ctx, cancel := context.WithTimeout(ctx, pinInterval)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	request := &logpb.DescribeRequest{Stream: key.stream, RefusedNumber: key.number}
	for _, id := range r.listServers(ctx, key.stream) {
		calls.Go(func() {
			_, _ = callHolder(ctx, r.holders, id, holder.DescribeStream, request) // The next refusal repeats a failed call.
		})
	}
	<-ctx.Done()
}

// ReportFetch is FetchReporter.ReportFetch.
func (s *Service) ReportFetch(stream string, number uint64, result error) {
	s.fetchReporter.ReportFetch(stream, number, result)
}

// listPinTargets asks the directory unless this server is a holder. A refused fetch may have read nothing that updates the cached route.
func (s *Service) listPinTargets(ctx context.Context, stream string) []string {
	route := s.getKnownRoute(stream)
	if !isNamedInRoute(route, string(s.options.Self.ID)) {
		route = s.locateRoute(ctx, stream)
	}
	return s.listReadSources(route)
}
