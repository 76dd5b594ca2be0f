package ownership

import "time"

const (
	// unlistMargin is the remaining retention below which the next save removes a segment from playlists.
	unlistMargin = 20 * time.Second
	// unlistedFetchTime is how long a player can still fetch a segment after that save.
	unlistedFetchTime = 10 * time.Second
)

// excludeListedSegments lowers due, the highest number whose retention has ended, below every stored segment that a playlist
// lists. A playlist's start moves only with a save, so a silent stream keeps its window until the newest segment expires.
func (w *window) excludeListedSegments(now time.Time, due uint64) uint64 {
	var windowStart, newestNumber uint64
	for _, e := range w.byPosition {
		if now.Sub(e.savedAt) >= unlistedFetchTime {
			windowStart, newestNumber = max(windowStart, e.WindowStart), max(newestNumber, e.Number)
		}
	}
	if windowStart == 0 || due >= newestNumber || now.After(w.byPosition[newestNumber].expiresAt) {
		return due
	}
	for number := range w.byPosition {
		if number >= windowStart {
			due = min(due, number-1)
		}
	}
	return due
}
