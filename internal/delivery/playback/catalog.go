package playback

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"bitlark.example/bitlark/internal/delivery/replica"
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
	minListInterval = 2 * time.Second
	// maxListAge is how long the rewind playlist can list a segment that has expired because the
	// broadcaster paused.
	maxListAge = 10 * time.Second
)

// selection describes the segments of a playlist.
type selection struct {
	// firstNumber is a lower bound. The newest segment is listed even if it is below it.
	firstNumber uint64
	// maxCount is 0 for the whole window.
	maxCount int
	// viewerID, unless 0, keeps the first segment of that viewer's playlists from moving back.
	viewerID uint64
}

// catalog remembers the descriptions of more segments than a replica retains.
type catalog struct {
	window   Window
	logger   *slog.Logger
	listings singleflight.Group

	mu      sync.Mutex // Guards indexes and their fields.
	indexes map[string]*streamIndex
}

// streamIndex is what this server knows of the window of one stream.
type streamIndex struct {
	infos    map[uint64]segment.Info
	usedAt   time.Time
	listedAt time.Time // When the latest window listing ended, even if it failed.
	// expiredBelow is the oldest number of the latest window listing.
	expiredBelow uint64

	floors map[uint64]playlistFloor // By viewer ID.

	// newest and changed are from the latest snapshot. seenBy holds the viewers of markSeen whose
	// playlist has listed newest.
	newest  *segment.Segment
	changed <-chan struct{}
	seenBy  map[uint64]bool
}

// playlistFloor is the first number of a viewer's latest playlist. No later one may start below it.
type playlistFloor struct {
	number   uint64
	listedAt time.Time
	// isLive is false for a rewind playlist, which the floor of a live one does not bound.
	isLive bool
	// targetDuration is that playlist's EXT-X-TARGETDURATION, which must not fall either.
	targetDuration time.Duration
}

func newCatalog(window Window, logger *slog.Logger) *catalog {
	return &catalog{window: window, logger: logger, indexes: make(map[string]*streamIndex)}
}

// listSegments returns consecutive segments that end with the newest of snapshot, which must have
// one. It returns fewer than listed asks for if the window cannot be read.
func (c *catalog) listSegments(ctx context.Context, stream string, snapshot *replica.Snapshot, listed selection) []segment.Info {
	infos, needsListing := c.readIndex(stream, snapshot, listed, true)
	if !needsListing {
		return infos
	}
	_, _, _ = c.listings.Do(stream, func() (any, error) {
		c.refreshIndex(context.WithoutCancel(ctx), stream)
		return nil, nil
	})
	infos, _ = c.readIndex(stream, snapshot, listed, false)
	return infos
}

// useIndex requires c.mu.
func (c *catalog) useIndex(stream string) *streamIndex {
	index := c.indexes[stream]
	if index == nil {
		index = &streamIndex{infos: make(map[uint64]segment.Info), floors: make(map[uint64]playlistFloor)}
		c.indexes[stream] = index
	}
	index.usedAt = time.Now()
	return index
}

// readIndex asks for a window listing only if mayList is true. Otherwise infos is final.
func (c *catalog) readIndex(stream string, snapshot *replica.Snapshot, listed selection, mayList bool) (infos []segment.Info, needsListing bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := c.useIndex(stream)
	for _, retained := range snapshot.Segments {
		index.infos[retained.Number] = retained.Info
	}
	newest := snapshot.Segments[len(snapshot.Segments)-1].Info
	if index.newest == nil || newest.Number > index.newest.Number {
		index.newest, index.seenBy = snapshot.Segments[len(snapshot.Segments)-1], make(map[uint64]bool)
	}
	if newest.Number == index.newest.Number {
		index.changed = snapshot.Changed
	}
	if len(index.infos) > maxListedCount+liveSegmentCount {
		maps.DeleteFunc(index.infos, func(number uint64, _ segment.Info) bool { return number+maxListedCount <= newest.Number })
	}
	isLive := listed.maxCount != 0
	if floor := index.floors[listed.viewerID]; isLive || !floor.isLive {
		listed.firstNumber = max(listed.firstNumber, floor.number)
	}
	infos, hasHole := index.collectSegments(newest, listed)
	listAge := time.Since(index.listedAt)
	needsListing = mayList && ((hasHole && listAge > minListInterval) || (listed.maxCount == 0 && listAge > maxListAge))
	if !needsListing && listed.viewerID != 0 {
		floor := index.floors[listed.viewerID]
		floor.number, floor.listedAt, floor.isLive = max(listed.firstNumber, infos[0].Number), index.usedAt, isLive
		index.floors[listed.viewerID] = floor
	}
	return infos, needsListing
}

// collectSegments walks back from newest. It stops at a jump of the numbers, because media
// sequence numbers are consecutive, and at a change of container, because no tag ends EXT-X-MAP.
func (i *streamIndex) collectSegments(newest segment.Info, listed selection) (infos []segment.Info, hasHole bool) {
	maxCount := listed.maxCount
	if maxCount == 0 {
		maxCount = maxListedCount
	}
	infos = append(make([]segment.Info, 0, min(maxCount, len(i.infos))), newest)
	for oldest, duration := newest, newest.Duration; len(infos) < maxCount; {
		number := oldest.PreviousNumber
		if number == 0 || number != oldest.Number-1 || number < max(listed.firstNumber, i.expiredBelow) {
			break
		}
		previous, isKnown := i.infos[number]
		if duration += previous.Duration; !isKnown || duration > maxListedDuration || isMP4(previous) != isMP4(newest) {
			hasHole = !isKnown
			break
		}
		infos, oldest = append(infos, previous), previous
	}
	slices.Reverse(infos)
	return infos, hasHole
}

func (c *catalog) refreshIndex(ctx context.Context, stream string) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	infos, err := c.window.ListWindow(ctx, stream)
	if err != nil {
		c.logger.Debug("list window for HLS failed", "stream", stream, "error", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	index := c.useIndex(stream)
	index.listedAt = time.Now()
	if err != nil || len(infos) == 0 {
		return
	}
	index.expiredBelow = infos[0].Number
	for _, info := range infos {
		index.infos[info.Number] = info
	}
}

// getFloor returns the lower bounds of the viewer's next playlist, or the zero value.
func (c *catalog) getFloor(stream string, viewerID uint64) playlistFloor {
	c.mu.Lock()
	defer c.mu.Unlock()
	if index := c.indexes[stream]; index != nil {
		return index.floors[viewerID]
	}
	return playlistFloor{}
}

// markSeen records that the viewer has received a playlist with the newest segment.
func (c *catalog) markSeen(stream string, viewerID uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if index := c.indexes[stream]; index != nil && index.newest != nil {
		index.seenBy[viewerID] = true
	}
}

// waitForUnseenSegment returns once the stream has a segment that the viewer has not seen, or that
// segment is overdue.
func (c *catalog) waitForUnseenSegment(ctx context.Context, stream string, viewerID uint64) {
	c.mu.Lock()
	index := c.indexes[stream]
	if index == nil || !index.seenBy[viewerID] {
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
	maps.DeleteFunc(c.indexes, func(_ string, index *streamIndex) bool { return now.Sub(index.usedAt) > indexIdleTimeout })
	for _, index := range c.indexes {
		maps.DeleteFunc(index.floors, func(_ uint64, floor playlistFloor) bool { return now.Sub(floor.listedAt) > indexIdleTimeout })
	}
}
