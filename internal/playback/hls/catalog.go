package hls

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	indexIdleTimeout = 30 * time.Second
	// maxListedDuration leaves a player time to fetch the oldest listed segment before it expires.
	maxListedDuration = segment.WindowDuration - 10*time.Second
	// maxListedCount bounds a playlist of very short segments.
	maxListedCount = 1000
	listTimeout    = time.Second
	// minListInterval limits the window listings of one stream while its index has a hole.
	minListInterval = retryInterval
	// maxListAge is how long the rewind playlist can list a segment that a holder has deleted early.
	maxListAge = 10 * time.Second
)

var (
	// errListingNeeded indicates that the request must be repeated after refreshIndex.
	errListingNeeded = errors.New("no holder has described the older segments")
	// errProofNeeded indicates that the request must be repeated after the next proof.
	errProofNeeded = errors.New("the session's previous server may have listed a newer segment")
	// errFirstSegmentNeeded indicates that the request must be repeated after the rendition's next save.
	errFirstSegmentNeeded = errors.New("the broadcast has no whole segment in the rendition yet")
)

func isIncomplete(err error) bool {
	return errors.Is(err, errListingNeeded) || errors.Is(err, errProofNeeded) || errors.Is(err, errFirstSegmentNeeded)
}

// explainEmptyWindow returns the answer to a session's request if snapshot has no segment for it.
func explainEmptyWindow(stream string, snapshot *replica.Snapshot) error {
	if snapshot.Ended {
		return api.NewOfflineProblem(stream)
	}
	return errFirstSegmentNeeded
}

// catalog remembers the descriptions of more segments than a replica retains.
type catalog struct {
	window   Window
	logger   *slog.Logger
	listings singleflight.Group

	mu      sync.Mutex // Guards the maps below, and the fields of their values.
	indexes map[cluster.ReplicaKey]*streamIndex
}

// streamIndex is what this server knows of the window of one rendition of a stream.
type streamIndex struct {
	segments map[uint64]segment.Info
	usedAt   time.Time
	listedAt time.Time // When the latest finished window listing began, even if it failed.
	// The latest complete listing has shown that the numbers below expiredBelow have expired, and
	// has covered those up to completeThrough.
	expiredBelow, completeThrough uint64

	// renditionLists has those of the broadcasts whose segments the index has described.
	renditionLists []segment.Renditions

	sessions  map[uint64]progress // By viewer ID.
	playlists map[playlistKey][]byte
	// sharedSegments is the latest result of collectSegments for a playlist.
	sharedSegments []segment.Info

	// newest and changed are from the latest snapshot. seenBy holds the viewers of markSeen whose
	// playlist has listed newest.
	newest  *segment.Segment
	changed <-chan struct{}
	seenBy  map[uint64]bool
	// inspectNewest returns the format of newest. It reads the body at its first call.
	inspectNewest func() media.Format
}

func newCatalog(window Window, logger *slog.Logger) *catalog {
	return &catalog{window: window, logger: logger, indexes: make(map[cluster.ReplicaKey]*streamIndex)}
}

// useIndex requires c.mu.
func (c *catalog) useIndex(key cluster.ReplicaKey) *streamIndex {
	index := c.indexes[key]
	if index == nil {
		index = &streamIndex{segments: make(map[uint64]segment.Info), sessions: make(map[uint64]progress), playlists: make(map[playlistKey][]byte)}
		c.indexes[key] = index
	}
	index.usedAt = time.Now()
	return index
}

// findIndex returns nil or the index of path, whose key may be unresolved. It requires c.mu.
func (c *catalog) findIndex(path sessionPath) *streamIndex {
	return cmp.Or(c.indexes[path.key], c.indexes[path.getDefaultKey()])
}

// addSnapshot returns the newest segment of snapshot, which must have one.
func (i *streamIndex) addSnapshot(snapshot *replica.Snapshot) *segment.Segment {
	for _, retained := range snapshot.Segments {
		i.segments[retained.Number] = retained.Info
		i.addRenditions(retained.Renditions)
	}
	newest := snapshot.GetNewest()
	if i.newest == nil || newest.Number > i.newest.Number {
		i.newest, i.seenBy = newest, make(map[uint64]bool)
		i.inspectNewest = sync.OnceValue(func() media.Format { return media.InspectFormat(newest.Body) })
	}
	if newest.Number == i.newest.Number {
		i.changed = snapshot.Changed
	}
	if len(i.segments) > maxListedCount+liveSegmentCount {
		for _, number := range slices.Sorted(maps.Keys(i.segments))[:len(i.segments)-maxListedCount] {
			delete(i.segments, number)
		}
	}
	return newest
}

// collectSegments returns up to maxCount consecutive segments of the window from firstNumber, and at least
// newest. It stops at a jump of the media sequence numbers, which no tag can express, and at a change
// of container, because no tag ends EXT-X-MAP. hasHole is true if it has stopped at a segment that is not known.
func (i *streamIndex) collectSegments(newest *segment.Segment, firstNumber uint64, maxCount int) (infos []segment.Info, hasHole bool) {
	firstNumber = max(firstNumber, newest.WindowStart, i.expiredBelow, 1)
	infos = append(make([]segment.Info, 0, min(newest.Number-min(firstNumber, newest.Number)+1, uint64(maxCount), 2*liveSegmentCount)), newest.Info)
	for oldest, duration := newest.Info, newest.Duration; len(infos) < maxCount && oldest.PreviousNumber >= firstNumber; {
		previous, isKnown := i.segments[oldest.PreviousNumber]
		duration += previous.Duration
		if hasHole = !isKnown; hasHole || duration > maxListedDuration || isMP4(previous) != isMP4(newest.Info) ||
			previous.GetMediaSequence()+1 != oldest.GetMediaSequence() {
			break
		}
		infos, oldest = append(infos, previous), previous
	}
	slices.Reverse(infos)
	return infos, hasHole
}

// shareSegments is collectSegments without a maxCount. All sessions share the result, which is read-only: a copy
// for each reload was most of a server's garbage.
func (i *streamIndex) shareSegments(newest *segment.Segment, firstNumber uint64) (infos []segment.Info, hasHole bool) {
	firstNumber = max(firstNumber, newest.WindowStart, i.expiredBelow)
	if shared := i.sharedSegments; len(shared) > 0 && shared[len(shared)-1].Number == newest.Number && shared[0].Number <= firstNumber {
		start := sort.Search(len(shared)-1, func(index int) bool { return shared[index].Number >= firstNumber })
		return slices.Clip(shared[start:]), false
	}
	i.sharedSegments, hasHole = i.collectSegments(newest, firstNumber, maxListedCount)
	return slices.Clip(i.sharedSegments), hasHole
}

// listInitialSegments returns the segments with which a new session starts. They end with the newest of
// snapshot, which must have one. They are fewer than initialSegmentCount if the window cannot be read.
func (c *catalog) listInitialSegments(ctx context.Context, key cluster.ReplicaKey, snapshot *replica.Snapshot) []segment.Info {
	infos, _ := c.listNewestSegments(ctx, key, snapshot, initialSegmentCount)
	return infos
}

// listNewestSegments is collectSegments up to the newest of snapshot, with one listing if the index has a hole.
func (c *catalog) listNewestSegments(ctx context.Context, key cluster.ReplicaKey, snapshot *replica.Snapshot, maxCount int) ([]segment.Info, bool) {
	readIndex := func() ([]segment.Info, bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		index := c.useIndex(key)
		return index.collectSegments(index.addSnapshot(snapshot), 0, maxCount)
	}
	infos, hasHole := readIndex()
	if hasHole {
		c.refreshIndex(ctx, key)
		return readIndex()
	}
	return infos, false
}

// findDiscontinuitySequence returns the newest segment with discontinuityCount, 0 if the window has
// none, or errListingNeeded.
func (c *catalog) findDiscontinuitySequence(key cluster.ReplicaKey, snapshot *replica.Snapshot, discontinuityCount uint64) (number uint64, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := c.useIndex(key)
	newest := index.addSnapshot(snapshot)
	if newest.DiscontinuityCount == discontinuityCount && !newest.HasGapTag() {
		return newest.Number, nil
	}
	for _, known := range index.segments {
		if known.DiscontinuityCount == discontinuityCount && !known.HasGapTag() {
			number = max(number, known.Number)
		}
	}
	if number == 0 && discontinuityCount <= newest.DiscontinuityCount && index.completeThrough+1 < newest.Number {
		return 0, errListingNeeded
	}
	return number, nil
}

// refreshIndex makes one attempt to list the window, which concurrent calls share.
func (c *catalog) refreshIndex(ctx context.Context, key cluster.ReplicaKey) {
	_, _, _ = c.listings.Do(string(key), func() (any, error) {
		c.mu.Lock()
		index := c.useIndex(key)
		delay, newest := minListInterval-time.Since(index.listedAt), index.newest
		c.mu.Unlock()
		time.Sleep(delay)
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), listTimeout)
		defer cancel()
		listing, err := c.window.ListWindow(ctx, key)
		if errors.Is(err, cluster.ErrStreamUnknown) {
			listing, err = segment.Listing{IsComplete: true}, nil
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if index.listedAt = startedAt; err != nil {
			c.logger.Debug("list window for HLS failed", "stream", key, "error", err)
		} else if newest != nil {
			index.addListing(listing, newest.Number)
		}
		return nil, nil
	})
}

// addListing takes a listing that was requested after the save of newestNumber.
func (i *streamIndex) addListing(listing segment.Listing, newestNumber uint64) {
	for _, listed := range listing.Segments {
		i.segments[listed.Number] = listed
		i.addRenditions(listed.Renditions)
	}
	if !listing.IsComplete {
		return
	}
	i.completeThrough, i.expiredBelow = newestNumber, newestNumber
	if len(listing.Segments) > 0 {
		i.expiredBelow = listing.Segments[0].Number
		i.completeThrough = min(newestNumber, listing.Segments[len(listing.Segments)-1].Number) // The holder may lag.
	}
}

// markSeen records that the viewer has received a playlist with the newest segment.
func (c *catalog) markSeen(path sessionPath) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if index := c.findIndex(path); index != nil && index.newest != nil {
		index.seenBy[path.viewerID] = true
	}
}

// waitForUnseenSegment returns once the stream has a segment that the viewer has not seen, or that
// segment is overdue.
func (c *catalog) waitForUnseenSegment(ctx context.Context, path sessionPath) {
	c.mu.Lock()
	index := c.findIndex(path)
	if index == nil || !index.seenBy[path.viewerID] {
		c.mu.Unlock()
		return
	}
	changed, delay := index.changed, min(time.Until(computeOverdueTime(index.newest)), entryHoldTime)
	c.mu.Unlock()
	_ = timing.WaitForChange(ctx, changed, delay) // The request that follows reports the end of ctx.
}

// computeOverdueTime returns when the successor of newest counts as late.
func computeOverdueTime(newest *segment.Segment) time.Time {
	return newest.SavedAt.Add(newest.Duration * 3 / 2)
}

func (c *catalog) removeIdleState(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.indexes, func(_ cluster.ReplicaKey, index *streamIndex) bool {
		maps.DeleteFunc(index.sessions, func(_ uint64, latest progress) bool {
			return now.Sub(latest.listedAt) > max(indexIdleTimeout, minTargetDurationCount*latest.targetDuration)
		})
		return len(index.sessions) == 0 && now.Sub(index.usedAt) > indexIdleTimeout
	})
}
