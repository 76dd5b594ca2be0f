package hls

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// A live playlist keeps liveSegmentCount segments, minLiveDuration and minTargetDurationCount target
	// durations, whichever is most. The second exceeds a broadcaster's backlog; RFC 8216, 6.2.2, requires the third.
	liveSegmentCount       = 15
	minLiveDuration        = 30 * time.Second
	minTargetDurationCount = 3
)

// progress describes the latest playlist of a session on this server, in any rendition. The index of the default rendition has it.
type progress struct {
	firstNumber, lastNumber    uint64
	targetDuration, partTarget time.Duration
	// isLive is false for a rewind playlist, which a live one of the same viewer does not bound.
	isLive   bool
	listedAt time.Time
	skips    skipTags
}

// mediaPlaylist is the content of a session's playlist.
type mediaPlaylist struct {
	// rendition is sessionPath.rendition.
	rendition      string
	infos          []segment.Info
	targetDuration time.Duration
	hasEnded       bool
	parts          partList
}

// continuePlaylist returns the session's playlist up to the newest segment of snapshot, which must have one.
//
// A playlist continues the previous one: it omits no saved segment without a marker, and neither its start nor its
// target duration falls. Both follow from the session's URL and the saved segments, so every server arrives at the same
// values. A server that lacks a part of the window returns errListingNeeded instead of a shorter playlist.
// One that is new to the session returns errProofNeeded unless isProven: its proof is younger than the request.
func (c *catalog) continuePlaylist(path sessionPath, snapshot *replica.Snapshot, admittedAt time.Time, isProven bool) (mediaPlaylist, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	path.key = c.findIndexKey(path.key, path.rendition, snapshot)
	index, isLive := c.useIndex(path.key), path.firstNumber != 0
	newest, sessions := index.addSnapshot(snapshot), index.sessions
	if path.key != path.getDefaultKey() {
		sessions = c.useIndex(path.getDefaultKey()).sessions
	}
	previous, hasPrevious := sessions[path.viewerID]
	if previous.isLive != isLive {
		previous, hasPrevious = progress{}, false
	}
	// A viewer that has been admitted anew may have had later playlists elsewhere, so previous has only lower bounds.
	hasPrevious = hasPrevious && !previous.listedAt.Before(admittedAt)
	infos, hasHole := index.shareSegments(newest, max(path.firstNumber, previous.firstNumber))
	listed := mediaPlaylist{rendition: path.rendition, infos: infos, hasEnded: snapshot.IsFinal}
	start, isLongEnough := listed.slideStart(path)
	switch {
	case hasHole && (!isLive || !isLongEnough || (hasPrevious && previous.lastNumber+1 < infos[0].Number)):
		return mediaPlaylist{}, errListingNeeded
	case (!isLive || time.Since(newest.SavedAt) > segment.WindowDuration) && time.Since(index.listedAt) > maxListAge:
		return mediaPlaylist{}, errListingNeeded
	case !hasPrevious && !isProven:
		return mediaPlaylist{}, errProofNeeded
	case isLive:
		for hasPrevious && start > 0 && infos[start].Number > previous.lastNumber+1 {
			start--
		}
		listed.infos = infos[start:]
	}
	if path.partTarget != 0 && isLive && !path.isChromium {
		listed.parts = listParts(snapshot, listed.infos, partListTargetDurations*listed.targetDuration, max(path.partTarget, previous.partTarget))
		if path.rendition != "" {
			listed.parts.renditions, listed.parts.reportQuery = snapshot.Location.Renditions, path.formatQuery()
		}
		listed.targetDuration = max(listed.targetDuration, segment.RoundDuration(listed.parts.computeOpenDuration()))
	}
	skips := previous.skips
	if path.isChromium {
		listed.infos = slices.Clone(listed.infos)
		removeProgramTimes(listed.infos)
	}
	if path.isChromium && !isMP4(newest.Info) { // Chromium closes a gap in fMP4 timestamps by itself.
		skips.addTag(listed.infos, previous.lastNumber)
		skips.applyTags(listed.infos)
	}
	sessions[path.viewerID] = progress{
		firstNumber: max(listed.infos[0].Number, previous.firstNumber), lastNumber: max(newest.Number, previous.lastNumber), targetDuration: listed.targetDuration, isLive: isLive, listedAt: index.usedAt,
		skips: skips, partTarget: listed.parts.target,
	}
	if isLive && path.needsFillers {
		listed.infos = index.prependFillers(path, listed.infos)
	}
	return listed, nil
}

// beginSession records that the session of path has had no playlist yet, unless it continues one on this server.
func (c *catalog) beginSession(path sessionPath) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index, isLive := c.useIndex(path.getDefaultKey()), path.firstNumber != 0
	if previous, isKnown := index.sessions[path.viewerID]; !isKnown || previous.isLive != isLive {
		index.sessions[path.viewerID] = progress{isLive: isLive, listedAt: index.usedAt}
	}
}

// slideStart raises the target duration for each segment in turn, and returns the index at which a live playlist
// that has had each of them as its newest now starts. A longer segment therefore never moves the start back.
func (p *mediaPlaylist) slideStart(path sessionPath) (start int, isLongEnough bool) {
	var duration time.Duration
	suffices := func(count int, duration time.Duration) bool {
		return count >= liveSegmentCount && duration >= max(minLiveDuration, minTargetDurationCount*p.targetDuration)
	}
	for last := range p.infos {
		info := &p.infos[last]
		p.targetDuration, duration = max(p.targetDuration, path.computeTargetDuration(info)), duration+info.Duration
		for ; suffices(last-start, duration-p.infos[start].Duration); start++ {
			duration -= p.infos[start].Duration
		}
	}
	return start, suffices(len(p.infos)-start, duration)
}

// getProgress returns the lower bounds of the viewer's next playlist, or the zero value.
func (c *catalog) getProgress(key cluster.ReplicaKey, viewerID uint64) progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	if index := c.indexes[key]; index != nil {
		return index.sessions[viewerID]
	}
	return progress{}
}
