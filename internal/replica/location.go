package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
)

// locateCall is one call of the Locator, shared by all callers that need it meanwhile.
type locateCall struct {
	done chan struct{}
	err  error // Valid after done is closed.
}

// waitForLocation releases mu, and returns once the Locator has answered or started is closed.
func (r *Replica) waitForLocation(ctx context.Context, started <-chan struct{}) error {
	call := r.startLocate(time.Now())
	r.releaseLock()
	select {
	case <-started:
		return nil
	case <-call.done:
		return call.err
	case <-ctx.Done():
		return ctx.Err()
	case <-r.hub.lifetime.Done():
		return errHubStopped
	}
}

func (r *Replica) startLocate(now time.Time) *locateCall {
	if r.locateCall != nil {
		return r.locateCall
	}
	call := &locateCall{done: make(chan struct{})}
	r.locateCall, r.locatedAt = call, now
	r.hub.metrics.locates.Inc()
	r.hub.startTask(locateTimeout, func(ctx context.Context) {
		defer close(call.done)
		location, sources, err := r.hub.options.Locator.LocateStream(ctx, r.key)
		call.err = err
		r.applyUpdate(func(r *Replica) {
			r.locateCall = nil
			if err == nil {
				if !r.isStarted() { // A viewer whose wait has ended asks again.
					r.lingersUntil = time.Now().Add(lingerDuration)
				}
				r.applyDirectoryAnswer(location, sources, time.Now())
			} else if errors.Is(err, cluster.ErrStreamUnknown) && r.cache.holdsLastSegment() {
				// A retired stream has no origin that could prove that no broadcast has followed.
				r.addProof(segment.Proof{
					NewestNumber: r.cache.proof.NewestNumber, Ended: true, IsFinal: true, ValidAt: r.hub.clock.convertToHubTime(now),
				}, time.Now())
			}
		})
	})
	return call
}

// applyDirectoryAnswer starts the replica if necessary. The answer can be older or newer than
// the state of the replica.
func (r *Replica) applyDirectoryAnswer(location cluster.StreamLocation, sources []cluster.NodeID, now time.Time) {
	if len(sources) > 0 {
		r.upstream.listedSources = slices.Clone(sources)
	}
	previousEpoch := r.location.Epoch
	r.learnLocation(location, now)
	if r.cache.proof.Ended && !r.isOrigin && location.Epoch >= r.location.Epoch {
		// If the directory says live, only a proof from after this instant can confirm the end.
		if !location.Live {
			r.reportedLiveAt = time.Time{}
		} else if r.hasEnded() {
			r.reportedLiveAt = now
			if location.Epoch > previousEpoch {
				// The source may never hear of the new broadcast, and a viewer is waiting.
				r.upstream.listedSources = slices.Clone(sources)
				r.selectSource(now)
			}
		}
		r.publishSnapshot(false)
	}
	if r.upstream.source == "" {
		r.selectSource(now)
	}
}

// learnLocation adopts location if it is the first one or has a newer epoch. The renditions of an opened broadcast change
// within its epoch, at the first upload, so a location of the same epoch may also supersede or restore the replica.
func (r *Replica) learnLocation(location cluster.StreamLocation, now time.Time) {
	changesKey := r.selector != "" && !r.isOrigin && location.SelectRendition(r.selector).Stream != r.location.Stream
	if r.isStarted() && (isNewerLocation(r.location, location) || !isNewerLocation(location, r.location) && !changesKey) {
		return
	}
	if self := r.hub.options.Self; r.setLocation(location, now) && location.Owner != self && location.Backup != self {
		r.leaveOrigin(now)
	}
}

// isNewerLocation reports whether a follows b. Within an epoch, the first upload of an opened broadcast replaces the renditions.
func isNewerLocation(a, b cluster.StreamLocation) bool {
	return a.Epoch > b.Epoch || a.Epoch == b.Epoch && a.Live && !b.Live && a.Renditions != b.Renditions
}

// setLocation adopts location unless its epoch is older, and reports whether r has it now.
func (r *Replica) setLocation(location cluster.StreamLocation, now time.Time) bool {
	if location.Epoch < r.location.Epoch {
		return false
	}
	location = location.SelectRendition(r.selector)
	if !r.isStarted() {
		// AcquireReplica returns on this signal, so the snapshot must have the location first.
		defer r.markStarted()
	} else if location == r.location {
		return true
	}
	if r.isStarted() && r.isSuperseded() && location.GetReplicaKey() == r.key {
		r.cache.proof = segment.Proof{} // It has had no source meanwhile, so readers wait for it as for a new replica.
	}
	r.location = location
	r.subscribers.setBitrate(location.BitrateBps)
	r.publishSnapshot(true)
	r.sendStatus(now, true, true)
	return true
}

func (r *Replica) markStarted() {
	r.hasStarted.Store(true)
	close(r.started)
}

func (r *Replica) becomeOrigin(location cluster.StreamLocation, now time.Time) {
	if !r.setLocation(location, now) {
		return
	}
	r.publishedAt = now
	if !r.isOrigin {
		r.isOrigin, r.reportedLiveAt = true, time.Time{}
		r.setSource(candidate{}, now)
		r.publishSnapshot(false)
		if location.Live && location.Epoch > 1 { // A takeover continues the open segment.
			r.fetchMissedParts()
		}
	}
}

// fetchMissedParts asks the other origin for the parts that were saved before this server became one.
// Without them, its viewers and subscribers would get no later part until the segment is whole.
func (r *Replica) fetchMissedParts() {
	partner, held := r.location.Owner, r.cache.getPartPosition()
	if partner == r.hub.options.Self {
		partner = r.location.Backup
	}
	if partner != "" {
		r.hub.getLink(partner).sendControl(&replicapb.Control{
			Stream: string(r.key), Kind: &replicapb.Control_FetchParts{}, OpenNumber: held.number, OpenPartCount: uint32(held.count),
		}, true)
	}
}

func (r *Replica) leaveOrigin(now time.Time) {
	if !r.isOrigin {
		return
	}
	r.isOrigin, r.reason = false, cmp.Or(r.reason, placement.ReasonFormerOrigin)
	r.rejectUnservedSubscribers()
	if r.isInUse(now) {
		r.selectSource(now)
	}
}
