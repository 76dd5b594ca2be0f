package hlsupload

import (
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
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
	name := invalidNamePattern.ReplaceAllString(genericPlaylistPattern.ReplaceAllString(l.playlist, ""), "-")
	if name == "" {
		return "-"
	}
	return name[max(len(name)-segment.MaxRenditionNameBytes, 0):]
}

// describeVariant returns what the entry tells about its variant.
func (l listing) describeVariant() metadata.EncoderRendition {
	variant := metadata.EncoderRendition{Playlist: l.playlist, InitSection: l.initSection}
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

// matchFileName returns the rendition and the media sequence number that the name of a file implies. It requires r.mu.
// 720p600.ts is both file 600 of 720p and file 0 of 720p60. Those numbers differ by at least 10, so the nearer to the run's newest decides.
func (r *run) matchFileName(name string) (matched metadata.EncoderRendition, index uint64, found bool) {
	if !r.record.HasRenditions() {
		return matched, 0, false
	}
	variants, newest := slices.Clone(r.record.Renditions), int64(-1)
	for _, entries := range r.listings.byPlaylist { // A recovered record has no prefixes.
		last := entries[len(entries)-1]
		variants, newest = append(variants, last.describeVariant()), max(newest, int64(last.sequence))
	}
	for _, saved := range r.lastSaved {
		if saved.rendition != "" {
			newest = max(newest, int64(saved.index))
		}
	}
	measureDistance := func(index uint64) int64 { return max(int64(index)-newest, newest-int64(index)) }
	for _, variant := range variants {
		digits, hasPrefix := strings.CutPrefix(strings.TrimSuffix(name, path.Ext(name)), variant.FilePrefix)
		number, err := strconv.ParseUint(digits, 10, 62)
		switch {
		case !hasPrefix || variant.FilePrefix == "" || err != nil || (found && variant.Name == matched.Name):
		case found && newest < 0:
			return matched, 0, false
		case !found || measureDistance(number) < measureDistance(index):
			matched, index, found = variant, number, true
		}
	}
	return matched, index, found
}
