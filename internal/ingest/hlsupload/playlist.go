package hlsupload

import (
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// listedFile is one entry of an encoder's media playlist.
type listedFile struct {
	uri string
	// duration is 0 if it is malformed, or an integer, which RFC 8216 4.3.2.1 defines as rounded.
	duration time.Duration
}

// parsePlaylist returns no files for a multivariant playlist. It reads only EXTINF and EXT-X-ENDLIST,
// because gohlslib rejects playlists that ffmpeg writes: sequence numbers above 2^31, and durations of 0.
func parsePlaylist(text string) (files []listedFile, hasEnded bool, err error) {
	if !strings.HasPrefix(text, "#EXTM3U") {
		return nil, false, api.NewInvalidRequest("the playlist starts with %.20q, expected #EXTM3U", text)
	}
	var next *listedFile
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		switch attributes, isEntry := strings.CutPrefix(line, "#EXTINF:"); {
		case isEntry:
			next = new(listedFile)
			if seconds, _, _ := strings.Cut(attributes, ","); strings.Contains(seconds, ".") {
				next.duration, _ = time.ParseDuration(seconds + "s")
			}
		case line == "#EXT-X-ENDLIST":
			hasEnded = true
		case next != nil && line != "" && line[0] != '#':
			next.uri = line
			files, next = append(files, *next), nil
		}
	}
	return files, hasEnded, nil
}
