package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
)

const (
	maxFetchCount = 32 // For each replica.
)

// fetch is one request for a segment, shared by all callers and servers that need it meanwhile.
type fetch struct {
	requesters   []cluster.NodeID
	askedSource  cluster.NodeID
	sourceFailed chan struct{}
	done         chan struct{}
	// Valid after done is closed.
	result *segment.Segment
	err    error
}

// FetchSegment returns the segment with number: from memory, else from the source, else from
// the Window, whose errors it wraps. The caller holds a reference.
func (r *Replica) FetchSegment(ctx context.Context, number uint64) (*segment.Segment, error) {
	for _, retained := range r.GetSnapshot().Segments {
		if retained.Number == number {
			return retained, nil
		}
	}
	r.mu.Lock()
	retained, pending, err := r.findOrFetchSegment(number)
	r.releaseLock()
	if pending == nil {
		return retained, err
	}
	select {
	case <-pending.done:
		return pending.result, pending.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-r.hub.lifetime.Done():
		return nil, errHubStopped
	}
}

// findOrFetchSegment returns exactly one of a retained segment, a fetch to wait for and an error.
func (r *Replica) findOrFetchSegment(number uint64) (*segment.Segment, *fetch, error) {
	if index, found := r.cache.findSegment(number); found {
		return r.cache.segments[index].Segment, nil, nil
	}
	if pending := r.fetches[number]; pending != nil {
		return nil, pending, nil
	}
	if len(r.fetches) >= maxFetchCount {
		return nil, nil, fmt.Errorf("fetch segment %d of stream %q: %d fetches are in progress", number, r.key, maxFetchCount)
	}
	pending := &fetch{askedSource: r.upstream.source, sourceFailed: make(chan struct{}), done: make(chan struct{})}
	r.fetches[number] = pending
	if pending.askedSource == "" {
		close(pending.sourceFailed)
	} else {
		r.sendFetch(number)
	}
	r.hub.startTask(fetchTimeout, func(ctx context.Context) { r.runFetch(ctx, number, pending) })
	return nil, pending, nil
}

func (r *Replica) sendFetch(number uint64) {
	r.hub.getLink(r.upstream.source).sendControl(&replicapb.Control{
		Stream: string(r.key), Kind: &replicapb.Control_FetchNumber{FetchNumber: number}}, true)
}

// repeatFetches asks a new source for the segments that the previous one has not sent.
func (r *Replica) repeatFetches() {
	for number, pending := range r.fetches {
		if pending.askedSource != "" {
			pending.askedSource = r.upstream.source
			r.sendFetch(number)
		}
	}
}

// runFetch falls back to the Window. It runs without the lock.
func (r *Replica) runFetch(ctx context.Context, number uint64, pending *fetch) {
	for awaitsSource := true; awaitsSource; {
		awaitsSource = false
		select {
		case <-pending.done:
			return
		case <-ctx.Done():
		case <-pending.sourceFailed:
		case <-time.After(sourceFetchTimeout):
			// The Window's copy would cross the same full link as the source's.
			r.applyUpdate(func(r *Replica) { awaitsSource = r.hub.sources.isDelayedByInboundLink(pending.askedSource, time.Now()) })
		}
	}
	r.hub.metrics.windowReads.Inc()
	result, err := r.hub.options.Window.ReadSegment(ctx, r.key, number)
	r.mu.Lock()
	defer r.releaseLock()
	if r.fetches[number] != pending {
		return
	}
	if err != nil {
		r.completeFetch(number, nil, fmt.Errorf("fetch segment %d of stream %q: %w", number, r.key, err))
	} else {
		r.addSegment(result, time.Now())
	}
}

func (r *Replica) completeFetch(number uint64, result *segment.Segment, err error) {
	pending := r.fetches[number]
	if pending == nil {
		return
	}
	delete(r.fetches, number)
	pending.result, pending.err = result, err
	close(pending.done)
	for _, requester := range pending.requesters {
		r.hub.answerFetch(requester, r.key, number, result)
	}
}

// handleFetch serves only subscribers, so a chain of fetches follows the sources and has no cycle.
func (r *Replica) handleFetch(from cluster.NodeID, number uint64) {
	var retained *segment.Segment
	var pending *fetch
	if requester := r.subscribers.byID[from]; r.isStarted() && requester != nil {
		retained, pending, _ = r.findOrFetchSegment(number)
		if retained != nil && slices.Contains(requester.prefetchedNumbers, number) && time.Since(requester.prefetchedAt) < sourceFetchTimeout {
			return // The segment is in transit.
		}
	}
	if pending == nil {
		r.hub.answerFetch(from, r.key, number, retained)
	} else if !slices.Contains(pending.requesters, from) {
		pending.requesters = append(pending.requesters, from)
	}
}

// answerFetch sends result, or a failure if it is nil.
func (h *Hub) answerFetch(to cluster.NodeID, key cluster.ReplicaKey, number uint64, result *segment.Segment) {
	if result != nil {
		h.getLink(to).sendSegment(key, result)
		return
	}
	h.getLink(to).sendControl(&replicapb.Control{
		Stream: string(key), Kind: &replicapb.Control_FetchFailedNumber{FetchFailedNumber: number}}, true)
}

func (r *Replica) handleFetchFailure(from cluster.NodeID, number uint64) {
	if pending := r.fetches[number]; pending != nil && pending.askedSource == from {
		pending.askedSource = ""
		close(pending.sourceFailed)
	}
}

// fetchUnpublishedSegment reads the segment of the newest proof on an origin that lacks it, as after a takeover. An
// unused origin waits until its repair has stored that segment: a read of another server would delay the repair.
func (r *Replica) fetchUnpublishedSegment(now time.Time) {
	if !r.cache.awaitsSegment() || len(r.fetches) > 0 || now.Sub(r.upstream.progressAt) < tickInterval {
		return
	}
	number := r.cache.pendingProofs[len(r.cache.pendingProofs)-1].NewestNumber
	startFetch := func(r *Replica) {
		r.upstream.progressAt = now.Add(sourceRetryDelay)
		_, _, _ = r.findOrFetchSegment(number)
	}
	switch isStored := r.hub.options.IsSegmentStored; {
	case r.isInUse(now), r.location.Live && isStored == nil:
		startFetch(r)
	case r.location.Live && !r.upstream.isCheckingDisk && now.Sub(r.upstream.diskCheckedAt) >= sourceRetryDelay:
		r.upstream.isCheckingDisk = true
		r.hub.startTask(fetchTimeout, func(context.Context) {
			isFound := isStored(r.key, number)
			r.applyUpdate(func(r *Replica) {
				r.upstream.isCheckingDisk, r.upstream.diskCheckedAt = false, time.Now()
				if isFound && r.isOrigin && r.cache.awaitsSegment() {
					startFetch(r)
				}
			})
		})
	}
}
