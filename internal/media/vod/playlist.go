// Package vod writes and reads the finished HLS media playlists of clips and recordings. The playlist package of
// gohlslib has only one EXT-X-MAP, and a broadcaster's restart needs a second.
package vod

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
)

// ContentType is that of a playlist.
const ContentType = "application/vnd.apple.mpegurl"

const (
	timeLayout = "2006-01-02T15:04:05.000Z"
	// startMargin puts EXT-X-START inside its segment. At the exact boundary after an audio dropout, hls.js can stall.
	startMargin = 100 * time.Millisecond

	headerTag        = "#EXTM3U"
	discontinuityTag = "#EXT-X-DISCONTINUITY"
	endTag           = "#EXT-X-ENDLIST"
	timePrefix       = "#EXT-X-PROGRAM-DATE-TIME:"
	mapPrefix        = "#EXT-X-MAP:URI="
	durationPrefix   = "#EXTINF:"
	// gapPrefix starts a comment, because a tag begins with #EXT. EXT-X-GAP would need a duration and a URI for each lost segment.
	gapPrefix = "#BITLARK-GAP:"
)

// Entry is one segment of a playlist.
type Entry struct {
	// URI and MapURI contain no quote and no line break. MapURI is "" unless a new initialization section applies.
	URI, MapURI   string
	ProgramTime   time.Time
	Duration      time.Duration
	Discontinuity bool
	// Gap is "", or the numbers of the lost segments that precede this one, such as "12-15".
	Gap string
	// IsStart makes players start at this segment. ffmpeg still reads the earlier ones, and ParsePlaylist ignores it.
	IsStart bool
}

// IsMP4 reports whether a segment with contentType needs an initialization section.
func IsMP4(contentType string) bool { return strings.HasPrefix(contentType, media.ContentTypeMP4) }

// GetExtension returns the file name extension of a segment with contentType.
func GetExtension(contentType string) string {
	if IsMP4(contentType) {
		return ".m4s"
	}
	return ".ts"
}

// FormatPlaylist returns the playlist of entries, with times and durations in whole milliseconds.
func FormatPlaylist(entries []Entry) []byte {
	version, targetDuration := 3, time.Second
	for _, entry := range entries {
		if targetDuration = max(targetDuration, segment.RoundDuration(entry.Duration.Round(time.Millisecond))); entry.MapURI != "" {
			version = 7
		}
	}
	playlist := fmt.Appendf(nil, "%s\n#EXT-X-VERSION:%d\n#EXT-X-TARGETDURATION:%d\n#EXT-X-PLAYLIST-TYPE:VOD\n", headerTag, version, targetDuration/time.Second)
	var offset time.Duration
	for _, entry := range entries {
		if entry.IsStart && offset > 0 {
			playlist = fmt.Appendf(playlist, "#EXT-X-START:TIME-OFFSET=%.3f\n", (offset + startMargin).Seconds())
		}
		offset += entry.Duration.Round(time.Millisecond)
	}
	for index, entry := range entries {
		if entry.Gap != "" {
			playlist = fmt.Appendf(playlist, "%s%s\n", gapPrefix, entry.Gap)
		}
		if entry.Discontinuity && index > 0 {
			playlist = append(playlist, discontinuityTag+"\n"...)
		}
		if entry.MapURI != "" {
			playlist = fmt.Appendf(playlist, "%s\"%s\"\n", mapPrefix, entry.MapURI)
		}
		playlist = fmt.Appendf(playlist, "%s%s\n%s%.3f,\n%s\n",
			timePrefix, entry.ProgramTime.UTC().Format(timeLayout), durationPrefix, entry.Duration.Round(time.Millisecond).Seconds(), entry.URI)
	}
	return append(playlist, endTag+"\n"...)
}

// ParsePlaylist is the inverse of FormatPlaylist. It refuses a playlist that is truncated or has no segment.
func ParsePlaylist(playlist []byte) (entries []Entry, err error) {
	lines := strings.Fields(string(playlist))
	if len(lines) < 2 || lines[0] != headerTag || lines[len(lines)-1] != endTag {
		return nil, fmt.Errorf("the playlist does not begin with %s and end with %s", headerTag, endTag)
	}
	var entry Entry
	for _, line := range lines {
		switch _, value, _ := strings.Cut(line, ":"); {
		case line == discontinuityTag:
			entry.Discontinuity = true
		case strings.HasPrefix(line, gapPrefix):
			entry.Gap = value
		case strings.HasPrefix(line, mapPrefix):
			entry.MapURI = strings.Trim(line[len(mapPrefix):], `"`)
		case strings.HasPrefix(line, timePrefix):
			entry.ProgramTime, err = time.Parse(timeLayout, value)
		case strings.HasPrefix(line, durationPrefix):
			entry.Duration, err = time.ParseDuration(strings.TrimSuffix(value, ",") + "s")
		case !strings.HasPrefix(line, "#"):
			entry.URI = line
			entries, entry = append(entries, entry), Entry{}
		}
		if err != nil {
			return nil, fmt.Errorf("line %.80q of the playlist: %w", line, err)
		}
	}
	if len(entries) == 0 {
		return nil, errors.New("the playlist has no segment")
	}
	return entries, nil
}
