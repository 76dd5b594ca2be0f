package playback

import (
	"net/http"

	"bitlark.example/bitlark/internal/api"
)

const (
	// maxPlayableJump is a jump of the media sequence number that hls.js passes. It gives each omitted number a
	// target duration, and stalls for good at the jump of a restore, which is about 2^50.
	maxPlayableJump = 1 << 24
	// queryBackupPathway marks the playlist URLs of the steering manifest.
	queryBackupPathway = "backup"
)

// checkJump returns 410 to a player in a web page whose playlist would pass maxPlayableJump with newestNumber. hls.js then
// continues on its next pathway, because it compares media sequence numbers only between the playlists of one.
// The first playlist of a pathway must succeed, so a backup pathway fails only at the server that has sent its previous one.
func (s *Service) checkJump(request *http.Request, path sessionPath, newestNumber uint64) error {
	if newestNumber <= maxPlayableJump {
		return nil
	}
	minNumber := newestNumber - maxPlayableJump
	// A browser's own player sends Range, and other programs send no Origin.
	if path.firstNumber >= minNumber || request.Header.Get("Origin") == "" || request.Header.Get("Range") != "" {
		return nil
	}
	hasEarlierPlaylist := s.catalog.clearLastNumberBelow(path.stream, path.viewerID, minNumber)
	if !hasEarlierPlaylist && (path.firstNumber == 0 || request.URL.Query().Has(queryBackupPathway)) {
		return nil
	}
	return api.NewProblem(http.StatusGone, api.ProblemSegmentExpired,
		"the numbers of stream %s have jumped to %d; use another pathway of the steering manifest, or open the entry URL again", path.stream, newestNumber)
}

// clearLastNumberBelow reports whether the viewer's latest playlist on this server has ended below minNumber.
// It then clears that number, because the viewer's next pathway may lead here too.
func (c *catalog) clearLastNumberBelow(stream string, viewerID, minNumber uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := c.useIndex(stream)
	previous := index.sessions[viewerID]
	if previous.lastNumber == 0 || previous.lastNumber >= minNumber {
		return false
	}
	previous.lastNumber = 0
	index.sessions[viewerID] = previous
	return true
}
