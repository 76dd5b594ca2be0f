package hls

import "time"

// maxSharedPlaylists bounds the playlists of one stream in memory. Sessions of the last 30 s differ in their first segment.
const maxSharedPlaylists = 32

// playlistKey determines the text of a mediaPlaylist, because a segment and a part have one content.
type playlistKey struct {
	firstNumber, lastNumber, openNumber uint64
	wholeCount, openPartCount           int
	targetDuration, partTarget          time.Duration
	hasEnded, canBlockReload            bool
	rendition, reportQuery              string
	firstProgramTimeNanos               int64
}

// formatSharedPlaylist is formatMediaPlaylist, once for all sessions with the same playlist. The result is read-only.
func (c *catalog) formatSharedPlaylist(path sessionPath, listed mediaPlaylist, canBlockReload bool) []byte {
	if path.isChromium || path.firstNumber == 0 { // The first has tags of its own, and a rewind playlist is large.
		return formatMediaPlaylist(listed, canBlockReload)
	}
	key := playlistKey{
		listed.infos[0].Number, listed.infos[len(listed.infos)-1].Number, listed.parts.open.GetNumber(), len(listed.parts.whole), listed.parts.countOpenParts(),
		listed.targetDuration, listed.parts.target, listed.hasEnded, canBlockReload, listed.rendition, listed.parts.reportQuery, listed.infos[0].ProgramTimeNanos,
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	shared := c.useIndex(path.key).playlists
	if shared[key] == nil {
		if len(shared) >= maxSharedPlaylists {
			clear(shared)
		}
		shared[key] = formatMediaPlaylist(listed, canBlockReload)
	}
	return shared[key]
}
