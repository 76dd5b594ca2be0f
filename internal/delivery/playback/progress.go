package playback

import (
	"time"

	"bitlark.example/bitlark/internal/delivery/replica"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// A live playlist keeps liveSegmentCount segments, minLiveDuration and minTargetDurationCount target
	// durations, whichever is most. The second exceeds a broadcaster's backlog; RFC 8216, 6.2.2, requires the third.
	liveSegmentCount       = 15
	minLiveDuration        = 30 * time.Second
	minTargetDurationCount = 3
)

// progress describes the latest playlist of a session on this server.
type progress struct {
	firstNumber, lastNumber uint64
	// targetDuration counts the segments from startNumber. A viewer that enters again has sessions with different starts.
	targetDuration time.Duration
	startNumber    uint64
	// isLive is false for a rewind playlist, which a live one of the same viewer does not bound.
	isLive   bool
	listedAt time.Time
	skips    skipTags
}

// mediaPlaylist is the content of a session's playlist.
type mediaPlaylist struct {
	infos          []segment.Info
	targetDuration time.Duration
	hasEnded       bool
}

// continuePlaylist returns the session's playlist up to the newest segment of snapshot, which must have one.
//
// A playlist continues the previous one: it omits no saved segment without a marker, and neither its start nor its
// target duration falls. Both follow from the session's URL and the window, so every server arrives at the same
// values. A server that lacks a part of the window returns errListingNeeded instead of a shorter playlist.
// One that is new to the session returns errProofNeeded unless isProven: its proof is younger than the request.
func (c *catalog) continuePlaylist(path sessionPath, snapshot *replica.Snapshot, admittedAt time.Time, isProven bool) (mediaPlaylist, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index, isLive := c.useIndex(path.stream), path.firstNumber != 0
	newest := index.addSnapshot(snapshot)
	previous, hasPrevious := index.sessions[path.viewerID]
	if previous.isLive != isLive {
		previous, hasPrevious = progress{}, false
	}
	// A viewer that has been admitted anew may have had later playlists elsewhere, so previous has only lower bounds.
	hasPrevious = hasPrevious && !previous.listedAt.Before(admittedAt)
	infos, hasHole := index.collectSegments(newest, max(path.firstNumber, previous.firstNumber), maxListedCount)
	startNumber := path.getStartNumber()
	hasSameStart := previous.startNumber == startNumber
	if startNumber > previous.startNumber {
		previous.targetDuration = 0
	}
	listed := mediaPlaylist{infos: infos, targetDuration: max(time.Second, path.targetDuration, previous.targetDuration)}
	if oldestNumber := infos[0].Number; (!hasPrevious || !hasSameStart) && (startNumber != 0 || path.targetDuration == 0) && oldestNumber > max(startNumber, 1) {
		// A server that has failed may have listed the session's earlier segments. path.targetDuration has only those before a redirect.
		if index.listedThrough+1 < oldestNumber {
			return mediaPlaylist{}, errListingNeeded
		}
		listed.targetDuration = max(listed.targetDuration, index.findLongestDuration(startNumber, oldestNumber))
	}
	start, isLongEnough := listed.slideStart()
	listed.hasEnded = snapshot.Ended && c.isPastRestart(path.stream, snapshot.EndProvenAt) // The broadcaster may have returned since that proof.
	switch {
	case hasHole && (!isLive || !isLongEnough || (hasPrevious && previous.lastNumber+1 < infos[0].Number)):
		return mediaPlaylist{}, errListingNeeded
	case !isLive && time.Since(index.listedAt) > maxListAge:
		return mediaPlaylist{}, errListingNeeded
	case !hasPrevious && snapshot.Ended && !listed.hasEnded && index.answeredAt.Before(index.endedAt):
		return mediaPlaylist{}, errListingNeeded // The session's previous server may have sent EXT-X-ENDLIST.
	case !hasPrevious && !isProven:
		return mediaPlaylist{}, errProofNeeded
	case isLive:
		for hasPrevious && start > 0 && infos[start].Number > previous.lastNumber+1 {
			start--
		}
		listed.infos = infos[start:]
	}
	skips := previous.skips
	if path.skipsBacklog && !isMP4(newest.Info) { // Chromium closes a gap in fMP4 timestamps by itself.
		skips.addTag(listed.infos, previous.lastNumber)
		skips.applyTags(listed.infos)
	}
	if listed.hasEnded {
		c.endedPlaylists[path.stream] = endedPlaylist{lastNumber: newest.Number, listedAt: index.usedAt}
	}
	index.sessions[path.viewerID] = progress{
		firstNumber: listed.infos[0].Number, lastNumber: max(newest.Number, previous.lastNumber), targetDuration: listed.targetDuration, isLive: isLive, listedAt: index.usedAt,
		startNumber: startNumber, skips: skips,
	}
	return listed, nil
}

// isPastRestart reports whether the broadcaster of an ended stream has had its time to return by instant. An earlier
// playlist, a holder or this server's own observation can show that. It requires c.mu, and an index with a segment.
func (c *catalog) isPastRestart(stream string, instant time.Time) bool {
	index := c.indexes[stream]
	return c.endedPlaylists[stream].lastNumber == index.newest.Number ||
		index.listedEnd.LastNumber == index.newest.Number && instant.After(index.listedEnd.ReturnDeadline) ||
		instant.After(segment.ComputeReturnDeadline(index.newestSavedAt, index.endedAt))
}

// hasEndedPlaylist reports whether the playlists of stream have EXT-X-ENDLIST, by the latest snapshot that any has used.
func (c *catalog) hasEndedPlaylist(stream string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := c.indexes[stream]
	return index != nil && index.newest != nil && !index.isLive && c.isPastRestart(stream, time.Now())
}

// beginSession records that the session of path has had no playlist yet, unless it continues one on this server.
func (c *catalog) beginSession(path sessionPath) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index, isLive := c.useIndex(path.stream), path.firstNumber != 0
	initial, isKnown := index.sessions[path.viewerID]
	if !isKnown || initial.isLive != isLive {
		initial = progress{isLive: isLive, listedAt: index.usedAt}
	}
	if initial.startNumber != path.getStartNumber() {
		initial.startNumber, initial.targetDuration = path.getStartNumber(), 0
		if path.startNumber != 0 { // Its next server counts that segment too, even if it leaves the window before the first playlist.
			initial.targetDuration = index.findLongestDuration(path.startNumber, index.newest.Number)
		}
	}
	index.sessions[path.viewerID] = initial
}

// slideStart raises the target duration for each segment in turn, and returns the index at which a live playlist
// that has had each of them as its newest now starts. A longer segment therefore never moves the start back.
func (p *mediaPlaylist) slideStart() (start int, isLongEnough bool) {
	var duration time.Duration
	suffices := func(count int, duration time.Duration) bool {
		return count >= liveSegmentCount && duration >= max(minLiveDuration, minTargetDurationCount*p.targetDuration)
	}
	for last, info := range p.infos {
		p.targetDuration, duration = max(p.targetDuration, info.Duration.Round(time.Second)), duration+info.Duration
		for ; suffices(last-start, duration-p.infos[start].Duration); start++ {
			duration -= p.infos[start].Duration
		}
	}
	return start, suffices(len(p.infos)-start, duration)
}

// findLongestDuration returns the rounded duration of the longest known segment from firstNumber to before endNumber.
// A firstNumber of 0 is unknown, and selects no expired segment, because those may be of any age.
func (i *streamIndex) findLongestDuration(firstNumber, endNumber uint64) (longest time.Duration) {
	for number, known := range i.segments {
		if firstNumber <= number && number < endNumber {
			longest = max(longest, known.Duration)
		}
	}
	for seconds, number := range i.expiredNumbers {
		if firstNumber != 0 && firstNumber <= number {
			longest = max(longest, time.Duration(seconds)*time.Second)
		}
	}
	return longest.Round(time.Second)
}

// getProgress returns the lower bounds of the viewer's next playlist, or the zero value.
func (c *catalog) getProgress(stream string, viewerID uint64) progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	if index := c.indexes[stream]; index != nil {
		return index.sessions[viewerID]
	}
	return progress{}
}
