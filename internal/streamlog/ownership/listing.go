package ownership

import "time"

const (
	// unlistMargin is the remaining retention below which the next save removes a segment from playlists.
	unlistMargin = 20 * time.Second
	// unlistedFetchTime is how long a player can still fetch a segment after that save.
	unlistedFetchTime = 10 * time.Second
)

// excludeListedSegments lowers due, the highest position whose retention has ended, below every stored segment that a playlist
// lists. A playlist's start moves only with a save, so a silent stream keeps its window until the newest segment expires.
func (w *window) excludeListedSegments(now time.Time, due uint64) uint64 {
	if w.isUnlistedByRecentSave(now, due) {
		return due
	}
	var windowStart, newestPosition uint64
	for _, e := range w.byNumber {
		if e.hasMovedPlaylists(now) {
			windowStart, newestPosition = max(windowStart, e.WindowStart), max(newestPosition, e.GetPosition())
		}
	}
	if windowStart == 0 || due >= newestPosition || now.After(w.byPosition[newestPosition].expiresAt) {
		return due
	}
	for number, e := range w.byNumber {
		if number >= windowStart {
			due = min(due, e.GetStartPosition()-1)
		}
	}
	return due
}

// hasMovedPlaylists reports whether no player can still fetch the segments below e.WindowStart.
func (e *entry) hasMovedPlaylists(now time.Time) bool {
	return e.Open == nil && now.Sub(e.savedAt) >= unlistedFetchTime
}

// isUnlistedByRecentSave is the usual case of excludeListedSegments, and needs no scan: the segment at due is below the
// WindowStart of one of the newest segments. With renditions, the numbers of the entries do not ascend with their positions.
func (w *window) isUnlistedByRecentSave(now time.Time, due uint64) bool {
	dueEntry := w.byPosition[due]
	if dueEntry == nil || dueEntry.Multiplex != nil {
		return false
	}
	for number := w.stream.tail.Number; number > dueEntry.Number && w.byNumber[number] != nil; number-- {
		if e := w.byNumber[number]; e.hasMovedPlaylists(now) {
			return dueEntry.Number < e.WindowStart
		}
	}
	return false
}
