package playback

import (
	"net/url"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/segment"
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

// raiseTargetDuration returns the EXT-X-TARGETDURATION of the session's playlist of infos: the
// rounded duration of the longest segment that the session has listed.
func (c *catalog) raiseTargetDuration(path sessionPath, infos []segment.Info) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := c.useIndex(path.stream)
	floor := index.floors[path.viewerID]
	longest := max(time.Second, path.targetDuration, floor.targetDuration)
	for _, info := range infos {
		longest = max(longest, info.Duration)
	}
	if floor.targetDuration == 0 { // A server that has failed may have listed the session's earlier segments.
		for number, info := range index.infos {
			if number >= max(path.firstNumber, index.expiredBelow) && number < infos[0].Number {
				longest = max(longest, info.Duration)
			}
		}
	}
	floor.targetDuration = longest.Round(time.Second)
	index.floors[path.viewerID] = floor
	return floor.targetDuration
}
