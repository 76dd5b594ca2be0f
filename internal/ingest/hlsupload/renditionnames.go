package hlsupload

import (
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"bitlark.example/bitlark/internal/metadata"
)

// singlePlaylist is not the name of a variant, since ffmpeg requires %v in those. A run with that name waits for no other playlist.
const singlePlaylist = "index.m3u8"

var (
	genericPlaylistPattern = regexp.MustCompile(`(/(index|playlist|prog_index))?\.m3u8$`)
	invalidNamePattern     = regexp.MustCompile(`[^A-Za-z0-9_-]`)
)

func (l listing) mayBeRendition() bool { return l.playlist != "" && l.playlist != singlePlaylist }

// getRenditionName returns 720p for 720p.m3u8 and for 720p/index.m3u8.
func (l listing) getRenditionName() string {
	const maxNameBytes = 32
	name := invalidNamePattern.ReplaceAllString(genericPlaylistPattern.ReplaceAllString(l.playlist, ""), "-")
	if name == "" {
		return "-"
	}
	return name[max(len(name)-maxNameBytes, 0):]
}

// describeVariant returns what the entry tells about its variant.
func (l listing) describeVariant() metadata.EncoderRendition {
	variant := metadata.EncoderRendition{Playlist: l.playlist, Section: l.section}
	variant.Name = l.getRenditionName()
	if prefix, found := strings.CutSuffix(strings.TrimSuffix(l.name, path.Ext(l.name)), strconv.FormatUint(l.sequence, 10)); found {
		// By default the playlist's name is the prefix. In other names, several zeros pad the number.
		if variant.FilePrefix = prefix; prefix+".m3u8" != l.playlist && strings.HasSuffix(prefix, "00") {
			variant.FilePrefix = strings.TrimRight(prefix, "0")
		}
	}
	return variant
}

func findRendition(renditions []metadata.EncoderRendition, name string) int {
	return slices.IndexFunc(renditions, func(rendition metadata.EncoderRendition) bool { return rendition.Name == name })
}

// matchFileName returns the rendition and the media sequence number of a file that no playlist has listed. It finds none
// if several renditions could have that name.
func matchFileName(record metadata.EncoderRecord, name string) (matched metadata.EncoderRendition, index uint64, found bool) {
	matchCount := 0
	for _, rendition := range record.Renditions {
		digits, hasPrefix := strings.CutPrefix(strings.TrimSuffix(name, path.Ext(name)), rendition.FilePrefix)
		if number, err := strconv.ParseUint(digits, 10, 62); hasPrefix && rendition.FilePrefix != "" && err == nil {
			matched, index, matchCount = rendition, number, matchCount+1
		}
	}
	return matched, index, matchCount == 1 && record.HasRenditions()
}
