package playback

import (
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// endedPlaylistRetention outlasts the segments of an ended broadcast.
const endedPlaylistRetention = segment.WindowDuration + expiryMargin

// EndedPlaylists has, by stream, the last segment number of the latest playlist that this server has sent with
// EXT-X-ENDLIST. The next process needs it, because the age of that segment is lost if both holders restart.
type EndedPlaylists map[string]uint64

type endedPlaylist struct {
	lastNumber uint64
	listedAt   time.Time
}

// ListEndedPlaylists returns Options.EndedPlaylists for the next process.
func (s *Service) ListEndedPlaylists() EndedPlaylists {
	s.catalog.mu.Lock()
	defer s.catalog.mu.Unlock()
	lastNumbers := make(EndedPlaylists, len(s.catalog.endedPlaylists))
	for stream, ended := range s.catalog.endedPlaylists {
		lastNumbers[stream] = ended.lastNumber
	}
	return lastNumbers
}
