package replica

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/cluster"
)

// A source whose bytes arrive, but late, is behind a full link: its own or this server's. Only in the first case does another
// source help. In the second, each change repeats the bytes in transit, which keeps the link full. The other replicas of this
// server show which case applies, so they share what they observe of each source.

// sourceStatus is what the last sourceStatusRetention has shown of a server as a source of any replica.
type sourceStatus int

const (
	sourceUnknown sourceStatus = iota
	sourceOnTime
	sourceLate
)

// sourceActivity has the last instants at which bytes of a server arrived, at which a segment of it left its replica waiting for no
// other, and at which one was overdue.
type sourceActivity struct {
	receivedAt, onTimeAt, lateAt time.Time
	// freshSavedAt is the latest save whose segment has arrived within stallTimeout.
	freshSavedAt time.Time
}

func (a sourceActivity) getStatus(now time.Time) sourceStatus {
	switch {
	case now.Sub(a.lateAt) <= sourceStatusRetention:
		return sourceLate
	case now.Sub(a.onTimeAt) <= sourceStatusRetention:
		return sourceOnTime
	default:
		return sourceUnknown
	}
}

// sourceTable has the sourceActivity of each server that has recently been a source.
type sourceTable struct {
	// trialLimiter allows the changes to a source with status sourceUnknown while most sources are late.
	trialLimiter *rate.Limiter

	mu          sync.Mutex // Guards the fields below.
	byID        map[cluster.NodeID]sourceActivity
	areMostLate bool
}

func newSourceTable() *sourceTable {
	return &sourceTable{trialLimiter: rate.NewLimiter(rate.Every(sourceTrialInterval), 1), byID: make(map[cluster.NodeID]sourceActivity)}
}

func (t *sourceTable) updateActivity(id cluster.NodeID, update func(activity sourceActivity) sourceActivity) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byID[id] = update(t.byID[id])
}

func (t *sourceTable) recordBytes(id cluster.NodeID, now time.Time) {
	t.updateActivity(id, func(a sourceActivity) sourceActivity { a.receivedAt = now; return a })
}

func (t *sourceTable) recordOnTimeSegment(id cluster.NodeID, savedAt, now time.Time) {
	t.updateActivity(id, func(a sourceActivity) sourceActivity {
		if a.onTimeAt = now; now.Sub(savedAt) <= stallTimeout {
			a.freshSavedAt = savedAt
		}
		return a
	})
}

// recordLateSegment ignores a segment that one of another stream has overtaken. They share a connection, so no link is the cause.
func (t *sourceTable) recordLateSegment(id cluster.NodeID, awaitedSince, now time.Time) {
	t.updateActivity(id, func(a sourceActivity) sourceActivity {
		if !a.freshSavedAt.After(awaitedSince) {
			a.lateAt = now
		}
		return a
	})
}

func (t *sourceTable) getActivity(id cluster.NodeID) sourceActivity {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byID[id]
}

// isSending reports whether segment bytes of any stream have arrived from id within stallTimeout.
func (t *sourceTable) isSending(id cluster.NodeID, now time.Time) bool {
	return now.Sub(t.getActivity(id).receivedAt) <= stallTimeout
}

// isInboundCongested reports whether, as of the last tick, several sources are late, and they are the majority.
func (t *sourceTable) isInboundCongested() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.areMostLate
}

// isDelayedByInboundLink reports whether this server's full link explains the wait for a segment of id. It does not if id sends
// nothing, or if its other segments are on time.
func (t *sourceTable) isDelayedByInboundLink(id cluster.NodeID, now time.Time) bool {
	return t.isInboundCongested() && t.isSending(id, now) && t.getActivity(id).getStatus(now) != sourceOnTime
}

// updateMajority also forgets the servers whose activity has expired.
func (t *sourceTable) updateMajority(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var lateCount, onTimeCount int
	for id, activity := range t.byID {
		switch activity.getStatus(now) {
		case sourceLate:
			lateCount++
		case sourceOnTime:
			onTimeCount++
		case sourceUnknown:
			if now.Sub(activity.receivedAt) > stallTimeout {
				delete(t.byID, id)
			}
		}
	}
	t.areMostLate = lateCount > max(onTimeCount, 1)
}

// HandleProgress implements peer.ProgressHandler.
func (h segmentHandler) HandleProgress(from cluster.NodeID) { h.sources.recordBytes(from, time.Now()) }

// handleStall replaces a source that sends nothing. One that still sends is replaced only by a candidate that may be faster, or
// after failureRetention without a segment.
func (r *Replica) handleStall(now time.Time) {
	u, sources := &r.upstream, r.hub.sources
	if !sources.isSending(u.source, now) || now.Sub(u.progressAt) > failureRetention {
		r.failSource(u.source, reasonStalled, now)
		return
	}
	isCongested := sources.isInboundCongested()
	allowsTrial := !isCongested || sources.trialLimiter.TokensAt(now) >= 1
	candidates := slices.DeleteFunc(r.listDialableCandidates(), func(listed candidate) bool {
		status := sources.getActivity(listed.server).getStatus(now)
		return status == sourceLate || status == sourceUnknown && !allowsTrial
	})
	selected, needsLookup := u.selectCandidate(candidates, now)
	if needsLookup && !isCongested {
		r.refreshLocation(now)
	}
	if selected.server == "" {
		return
	}
	if isCongested && sources.getActivity(selected.server).getStatus(now) == sourceUnknown {
		sources.trialLimiter.AllowN(now, 1)
	}
	r.replaceSource(selected, reasonStalled, now)
}
