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
	var windowStart, newestPosition uint64
	for _, e := range w.byNumber {
		if e.Open == nil && now.Sub(e.savedAt) >= unlistedFetchTime {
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
