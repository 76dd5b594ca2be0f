package playback

import (
	"net/url"
	"strconv"
	"time"
)

// queryTargetDuration carries a session's EXT-X-TARGETDURATION, in seconds, to its next server.
const queryTargetDuration = "target_duration"

// queryStartNumber carries sessionPath.startNumber, which selects the segments that count for the target duration.
const queryStartNumber = "start"

// parseStartNumber returns 0 for a missing or malformed value.
func parseStartNumber(sessionURL *url.URL) uint64 {
	number, err := strconv.ParseUint(sessionURL.Query().Get(queryStartNumber), 10, 64)
	if err != nil {
		return 0
	}
	return number
}

// formatStartQuery returns the query parameter of p.startNumber after separator, or "" if that is 0.
func (p sessionPath) formatStartQuery(separator string) string {
	if p.startNumber == 0 {
		return ""
	}
	return separator + queryStartNumber + "=" + strconv.FormatUint(p.startNumber, 10)
}

// parseTargetDuration returns 0 for a missing or malformed value.
func parseTargetDuration(playlistURL *url.URL) time.Duration {
	seconds, _ := strconv.ParseUint(playlistURL.Query().Get(queryTargetDuration), 10, 8)
	return time.Duration(seconds) * time.Second
}

// setTargetDuration adds targetDuration, unless it is 0, to the query of playlistURL, which a redirect copies.
func setTargetDuration(playlistURL *url.URL, targetDuration time.Duration) {
	if targetDuration > 0 {
		query := playlistURL.Query()
		query.Set(queryTargetDuration, strconv.Itoa(int(targetDuration/time.Second)))
		playlistURL.RawQuery = query.Encode()
	}
}
