package hls

import (
	"net/url"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// queryTargetDuration carries a session's EXT-X-TARGETDURATION, in seconds, to its next server.
const queryTargetDuration = "target_duration"

// queryStartNumber carries sessionPath.startNumber, which selects the segments that count for the target duration.
const queryStartNumber = "start"

// formatQuery returns the query of the session's playlist and steering manifest. A rewind session has no parts.
func (p sessionPath) formatQuery() string {
	switch {
	case p.partTarget != 0:
		return "?" + queryPartTarget + "=" + strconv.FormatInt(p.partTarget.Milliseconds(), 10)
	case p.startNumber != 0:
		return "?" + queryStartNumber + "=" + strconv.FormatUint(p.startNumber, 10)
	}
	return ""
}

// setTargetDuration adds targetDuration, unless it is 0, to the query of playlistURL, which a redirect copies.
func setTargetDuration(playlistURL *url.URL, targetDuration time.Duration) {
	if targetDuration > 0 {
		query := playlistURL.Query()
		query.Set(queryTargetDuration, strconv.Itoa(int(targetDuration/time.Second)))
		playlistURL.RawQuery = query.Encode()
	}
}

// computeTargetDuration returns the EXT-X-TARGETDURATION of the session's playlist that ends with newest. It covers
// every segment since the session's start, so it never falls.
func (p sessionPath) computeTargetDuration(newest *segment.Info) time.Duration {
	return max(p.targetDuration, segment.RoundDuration(newest.Duration), newest.DurationPeaks.GetTargetDuration(p.getStartNumber()))
}

// getTargetDuration is computeTargetDuration for the newest segment that this server has listed. Without one, it returns that of the URL.
func (c *catalog) getTargetDuration(path sessionPath) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if index := c.findIndex(path); index != nil && index.newest != nil {
		return path.computeTargetDuration(&index.newest.Info)
	}
	return path.targetDuration
}
