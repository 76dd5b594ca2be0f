package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/segment"
)

const noProofTime = math.MinInt64

var errHubStopped = errors.New("replica hub has stopped")

// Snapshot is an immutable state of a replica.
type Snapshot struct {
	// Location has the replica key and the bitrate of one rendition.
	Location cluster.StreamLocation
	// MeasuredRenditions has the peak bitrate and the format that the origins have found in each rendition, or else
	// the declared ones. Only the replica of the default rendition has it. It may be that of the previous broadcast.
	MeasuredRenditions segment.Renditions
	// Segments are the recent segments in ascending order. It is empty before the first arrives,
	// and can omit a segment between two others; FetchSegment returns that one.
	Segments []*segment.Segment
	// Open is nil, or has a number above all of Segments.
	Open *OpenSegment
	// Ended is true if the broadcast has ended and Segments ends with its last segment.
	Ended bool
	// IsFinal is true if Ended, and playlists have EXT-X-ENDLIST.
	IsFinal bool
	// EndProvenAt is, if Ended, the newest instant at which no later broadcast had saved a segment.
	EndProvenAt time.Time
	// IsStarting is true if a broadcast runs, and has no whole segment in this rendition. Segments are then those of earlier ones.
	IsStarting bool
	// ExpiredNumber is, if IsStarting, the newest number if the window lacks it, and otherwise 0.
	ExpiredNumber uint64
	// Changed is closed on a new newest segment, on a change of Ended, IsStarting, EndProvenAt or Location, and
	// on a proof that follows none or an outdated one. It is not closed on each proof.
	Changed <-chan struct{}
	// PartsChanged is closed together with Changed, and on a change of Open.
	PartsChanged <-chan struct{}
}

// GetNewest returns nil if the snapshot has no segment.
func (s *Snapshot) GetNewest() *segment.Segment {
	if len(s.Segments) == 0 {
		return nil
	}
	return s.Segments[len(s.Segments)-1]
}

// IsEndUnconfirmed reports whether the broadcast has ended, but another may have begun before
// requestedAt. The next proof decides.
func (s *Snapshot) IsEndUnconfirmed(requestedAt time.Time) bool {
	return s.Ended && s.EndProvenAt.Before(requestedAt)
}

// Replica is the copy of one stream on this server. It exists while it is an origin or has
// references, subscribers or a hold. It connects a segmentCache, a sourceSelector and a subscriberSet, which have no
// lock of their own. Its unexported methods require mu, unless stated.
type Replica struct {
	hub *Hub
	// key consists of stream and selector.
	key              cluster.ReplicaKey
	stream, selector string
	started          chan struct{} // Closed when the location is first known.

	substituteReads singleflight.Group

	// Written with mu held, and read without it.
	snapshot atomic.Pointer[Snapshot]
	// currentAt is a hub time, as the nanoseconds since clock.startedAt, or noProofTime.
	currentAt  atomic.Int64
	hasStarted atomic.Bool
	draining   atomic.Bool

	mu                    sync.Mutex // Guards the fields below. releaseLock unlocks it.
	changed, partsChanged chan struct{}
	proofAdded            chan struct{} // Nil until GetProvenSnapshot needs it.
	location              cluster.StreamLocation
	measured              segment.Renditions
	removed               bool
	checkDeadline         time.Time               // That in Hub.checkDeadlines.
	report                placement.ReplicaReport // That in Hub.reports.

	startedAt      time.Time
	reason         placement.ReplicaReason // "" unless a command or a subscriber has started the replica.
	isOrigin       bool
	publishedAt    time.Time
	referenceCount int
	heldUntil      time.Time
	lingersUntil   time.Time

	cache segmentCache
	// reportedLiveAt is when a directory called the stream live although the proof says Ended.
	reportedLiveAt time.Time

	query       newestQuery
	upstream    sourceSelector
	locateCall  *locateCall
	locatedAt   time.Time
	subscribers subscriberSet
	fetches     map[uint64]*fetch
	substitutes map[substituteKey]*segment.Segment
}

func newReplica(hub *Hub, key cluster.ReplicaKey) *Replica {
	r := &Replica{
		hub:          hub,
		key:          key,
		startedAt:    time.Now(),
		started:      make(chan struct{}),
		changed:      make(chan struct{}),
		partsChanged: make(chan struct{}),
		subscribers:  subscriberSet{hub: hub, key: key, byID: make(map[cluster.NodeID]*subscriber)},
		fetches:      make(map[uint64]*fetch),
	}
	r.stream, r.selector = cluster.SplitReplicaKey(key)
	r.publishSnapshot(false)
	return r
}

// AcquireReplica returns a reference to the replica of key, starting it through the Locator if there
// is none. It does not wait for a segment. The caller calls ReleaseReference once.
func (h *Hub) AcquireReplica(ctx context.Context, key cluster.ReplicaKey) (*Replica, error) {
	r := h.lockReplica(key)
	r.referenceCount++
	// A new broadcast may have begun since an end, possibly on other servers.
	if r.isStarted() && !r.GetSnapshot().Ended && !r.isSuperseded() {
		r.releaseLock()
		return r, nil
	}
	started := r.started
	if r.isStarted() {
		started = nil
	}
	isEarlierCall := r.locateCall != nil
	err := r.waitForLocation(ctx, started)
	if isEarlierCall && !r.isStarted() && errors.Is(err, cluster.ErrStreamUnknown) {
		r.mu.Lock() // The stream may have begun between that call and this request.
		err = r.waitForLocation(ctx, started)
	}
	if !r.isStarted() {
		r.ReleaseReference()
		return nil, fmt.Errorf("locate stream %q: %w", key, err)
	}
	return r, nil
}

// HasReplica reports whether key has a replica here that has started and is not draining.
func (h *Hub) HasReplica(key cluster.ReplicaKey) bool {
	value, found := h.replicas.Load(key)
	return found && value.(*Replica).isStarted() && !value.(*Replica).IsDraining()
}

// ReleaseReference ends a reference from AcquireReplica.
func (r *Replica) ReleaseReference() {
	r.mu.Lock()
	defer r.releaseLock()
	if r.referenceCount == 0 {
		panic(fmt.Sprintf("replica of stream %q was released without a reference", r.key))
	}
	r.referenceCount--
	if r.referenceCount == 0 && r.isStarted() && !r.IsDraining() {
		r.lingersUntil = time.Now().Add(lingerDuration)
	}
}

// GetSnapshot returns the newest state. It takes no lock.
func (r *Replica) GetSnapshot() *Snapshot { return r.snapshot.Load() }

// GetCurrentAt returns the newest instant at which no saved segment was above the newest one in
// the Snapshot, or the zero Time while it waits for the first segment of a broadcast or the first
// proof. Call it before GetSnapshot.
func (r *Replica) GetCurrentAt() time.Time {
	offset := r.currentAt.Load()
	if offset == noProofTime {
		return time.Time{}
	}
	return r.hub.clock.convertToLocalTime(r.hub.clock.startedAt.Add(time.Duration(offset)))
}

// GetProvenSnapshot returns a snapshot whose Location was still that of the newest broadcast at since, which a final answer about
// that broadcast needs. Without such a proof it returns a channel too: call again after Options.ResumeWaiters has got it.
func (r *Replica) GetProvenSnapshot(since time.Time) (snapshot *Snapshot, changed <-chan struct{}) {
	r.mu.Lock()
	defer r.releaseLock()
	// The proof may be from a former source, whose location this replica does not adopt.
	if proof := r.cache.proof; !r.getProofTime().Before(since) && r.location.Epoch >= proof.Epoch && (r.location.Live || proof.Ended) {
		return r.GetSnapshot(), nil
	}
	if r.proofAdded == nil {
		r.proofAdded = make(chan struct{})
	}
	return r.GetSnapshot(), r.proofAdded
}

// IsDraining reports whether the viewers of the replica should move to other servers.
func (r *Replica) IsDraining() bool { return r.draining.Load() }

// applyUpdate calls update with the lock held, and returns false instead if r has been removed.
func (r *Replica) applyUpdate(update func(r *Replica)) bool {
	r.mu.Lock()
	defer r.releaseLock()
	if r.removed {
		return false
	}
	update(r)
	return true
}

// isStarted is false while a subscription or an AcquireReplica waits for the location. It needs no lock.
func (r *Replica) isStarted() bool { return r.hasStarted.Load() }

func (r *Replica) isInUse(now time.Time) bool {
	return r.referenceCount > 0 || r.subscribers.getCount() > 0 || now.Before(r.heldUntil)
}

func (r *Replica) handleTick(now time.Time) {
	if r.isOrigin && now.Sub(r.publishedAt) > originTimeout {
		r.leaveOrigin(now)
	}
	if !r.isStarted() {
		r.subscribers.rejectWaitingSubscribers(now)
	}
	if !r.isOrigin && !r.isInUse(now) && !now.Before(r.lingersUntil) && (r.isStarted() || r.locateCall == nil) {
		r.removeFromHub(now)
		return
	}
	if !r.isStarted() {
		return
	}
	if r.cache.expireSegments(now) {
		r.publishSnapshot(false)
	}
	r.expireQueries(now)
	r.expireSubstitutes()
	r.sendHeartbeat(now)
	r.checkUpstream(now)
}

func (r *Replica) removeFromHub(now time.Time) {
	r.setSource(candidate{}, now)
	r.removed = true
	r.hub.checkDeadlines.removeKey(r)
	r.hub.namedReplicas.Delete(r.key)
	r.hub.replicas.Delete(r.key)
	r.hub.metrics.replicas.Dec()
	r.cache.segments, r.cache.open = nil, nil
	r.publishSnapshot(false)
}

// publishSnapshot stores the state for lock-free readers. It closes Changed if isChanged is true or
// the end has changed.
func (r *Replica) publishSnapshot(isChanged bool) {
	next := &Snapshot{
		Location: r.location, MeasuredRenditions: r.measured, Segments: make([]*segment.Segment, len(r.cache.segments)),
		Open: r.cache.open, Ended: r.hasEnded(), IsStarting: r.cache.isStarting(),
	}
	if next.IsStarting && r.cache.proof.IsExpired {
		next.ExpiredNumber = r.cache.proof.NewestNumber
	}
	resumedAt := r.hub.GetResumeTime()
	for index, retained := range r.cache.segments {
		next.Segments[index] = retained.Segment
		if !resumedAt.IsZero() && !r.wasNewestAtResume(index, resumedAt) {
			next.Segments[index] = r.hub.clock.backdateSegment(retained.Segment)
		}
	}
	if next.Ended {
		next.EndProvenAt, next.IsFinal = r.getProofTime(), r.cache.proof.IsFinal
	}
	previous := r.GetSnapshot()
	isChanged = previous != nil && (isChanged || previous.Ended != next.Ended || previous.IsStarting != next.IsStarting ||
		!previous.EndProvenAt.Equal(next.EndProvenAt))
	if isChanged {
		defer r.announceChange(r.changed, previous.GetNewest(), next.GetNewest())
		r.changed = make(chan struct{})
	}
	if isChanged || previous != nil && previous.Open != next.Open {
		defer r.announceParts(r.partsChanged, previous, next)
		r.partsChanged = make(chan struct{})
	}
	next.Changed, next.PartsChanged = r.changed, r.partsChanged
	r.snapshot.Store(next)
	// A reader that sees this proof must also see the segment that it names.
	r.publishCurrentAt()
}

func (r *Replica) announceChange(changed chan struct{}, previous, newest *segment.Segment) {
	close(changed)
	if previous != nil && newest != nil && newest.Number == previous.Number {
		newest = nil
	}
	if resumeWaiters := r.hub.options.ResumeWaiters; resumeWaiters != nil {
		resumeWaiters(changed, newest)
	}
}

func (r *Replica) publishCurrentAt() {
	currentAt := int64(noProofTime)
	// While a new broadcast is on its way, a viewer must not join at the end of the previous one.
	if validAt := r.cache.proof.ValidAt; !validAt.IsZero() && (!r.cache.holdsLastSegment() || r.hasEnded()) {
		currentAt = int64(validAt.Sub(r.hub.clock.startedAt))
	}
	r.currentAt.Store(currentAt)
	if r.proofAdded != nil {
		r.announceChange(r.proofAdded, nil, nil)
		r.proofAdded = nil
	}
}
