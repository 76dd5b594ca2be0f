package playback

import (
	"net/url"
	"strconv"
	"time"
)

// queryTargetDuration carries a session's EXT-X-TARGETDURATION, in seconds, to its next server.
const queryTargetDuration = "target_duration"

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
