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

// raiseQueryNumber sets the parameter name of playlistURL, which a redirect copies, to value unless that is 0 or lower.
func raiseQueryNumber(playlistURL *url.URL, name string, value uint64) {
	if query := playlistURL.Query(); value > parseQueryNumber(query, name, 64) {
		query.Set(name, strconv.FormatUint(value, 10))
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
