package hlsupload

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// singlePlaylist is the usual name for a run without variants. Its first file waits for no other playlist.
const singlePlaylist = "index.m3u8"

var (
	genericPlaylistPattern = regexp.MustCompile(`(/(index|playlist|prog_index))?\.m3u8$`)
	invalidNamePattern     = regexp.MustCompile(`[^A-Za-z0-9_-]`)
)

// mayBeRendition reports whether the run may have other variants than that of l.
func (r *run) mayBeRendition(l listing) (mayBe bool) {
	r.readState(func() {
		isOther := func(variant metadata.EncoderRendition) bool { return variant.Playlist != singlePlaylist }
		mayBe = l.playlist != "" && (l.playlist != singlePlaylist || slices.ContainsFunc(r.record.Renditions, isOther) || r.listings.hasSeveralPlaylists())
	})
	return mayBe
}

// chooseRenditionName returns the name that variant has among known, or would get. That is 720p for 720p.m3u8 and for 720p/index.m3u8.
// A name that another variant has taken gets a checksum, so a server that knows only the names still tells the variants apart.
func chooseRenditionName(known []metadata.EncoderRendition, variant metadata.EncoderRendition) string {
	isSame := func(other metadata.EncoderRendition) bool {
		switch {
		case variant.Playlist != "" && other.Playlist != "":
			return variant.Playlist == other.Playlist
		case variant.FilePrefix == "" || other.FilePrefix == "":
			return false
		case variant.Playlist == other.Playlist:
			return variant.FilePrefix == other.FilePrefix
		}
		// Without a playlist, the final zeros of a name count as those of the number.
		return slices.ContainsFunc(listFilePrefixes(known, other), func(prefix string) bool {
			return strings.TrimRight(maskTimes(variant.FilePrefix), "0") == strings.TrimRight(maskTimes(prefix), "0")
		})
	}
	if matches := slices.DeleteFunc(slices.Clone(known), func(other metadata.EncoderRendition) bool { return !isSame(other) }); len(matches) > 0 {
		// The variants 600 and 6000 have the FilePrefix 6 and 60, but different first files.
		if index := slices.IndexFunc(matches, func(other metadata.EncoderRendition) bool { return other.FirstStem == variant.FilePrefix+"0" }); index >= 0 {
			return matches[index].Name
		}
		return selectClosestVariant(variant.FilePrefix, matches...).Name
	} else if isRecovered(variant) {
		return variant.Name
	}
	name, distinctName := deriveNames(variant)
	index := findRendition(known, name)
	if findRendition(known, distinctName) >= 0 || (index >= 0 && !isRecovered(known[index])) {
		return distinctName
	}
	// With vod, the prefix, possibly without its final zeros, has named the rendition before its playlist arrives.
	for prefix, isCandidate := variant.FilePrefix, index < 0; isCandidate; prefix, isCandidate = strings.CutSuffix(prefix, "0") {
		if recovered, found := findRecoveredRendition(known, prefix); found {
			return recovered.Name
		}
	}
	return name
}

// deriveNames returns the name that follows from the playlist of variant, or else from its FilePrefix, without and with a checksum.
func deriveNames(variant metadata.EncoderRendition) (name, distinctName string) {
	source := cmp.Or(variant.Playlist, strings.TrimRight(variant.FilePrefix, "_-./")+".m3u8")
	name = cmp.Or(invalidNamePattern.ReplaceAllString(genericPlaylistPattern.ReplaceAllString(source, ""), "-"), "-")
	shorten := func(name string) string { return name[max(len(name)-segment.MaxRenditionNameBytes, 0):] }
	return shorten(name), shorten(fmt.Sprintf("%s-%08x", name, crc32.ChecksumIEEE([]byte(source))))
}

// isRecovered reports whether only the window describes rendition.
func isRecovered(rendition metadata.EncoderRendition) bool {
	return rendition.Playlist == "" && rendition.FilePrefix == ""
}

// findRecoveredRendition returns the recovered rendition whose name follows from filePrefix. It prefers one with the same times.
func findRecoveredRendition(known []metadata.EncoderRendition, filePrefix string) (rendition metadata.EncoderRendition, found bool) {
	name, distinctName := deriveNames(metadata.EncoderRendition{FilePrefix: filePrefix})
	maskName := func(name string) string { return timePattern.ReplaceAllLiteralString(name, "%T") }
	var matches []metadata.EncoderRendition
	for _, other := range known {
		switch {
		case filePrefix == "" || !isRecovered(other):
		case other.Name == distinctName:
			return other, true
		case maskName(other.Name) == maskName(name):
			other.FilePrefix = other.Name
			matches = append(matches, other)
		}
	}
	if len(matches) == 0 {
		return rendition, false
	}
	return known[findRendition(known, selectClosestVariant(name, matches...).Name)], true
}

// selectClosestVariant returns the first of variants whose FilePrefix shares the most leading bytes with name, and has the fewest others.
// That separates the variants that are equal without their times or final zeros, such as 2048_1024 and 2000_1010, or cam1 and cam10.
func selectClosestVariant(name string, variants ...metadata.EncoderRendition) metadata.EncoderRendition {
	countSharedBytes := func(prefix string) (count int) {
		for count < min(len(name), len(prefix)) && name[count] == prefix[count] {
			count++
		}
		return count
	}
	return slices.MaxFunc(variants, func(a, b metadata.EncoderRendition) int {
		return cmp.Or(countSharedBytes(a.FilePrefix)-countSharedBytes(b.FilePrefix), len(b.FilePrefix)-len(a.FilePrefix))
	})
}

// describeVariant returns what the entry tells about its variant, which has its name among known.
func (l listing) describeVariant(known []metadata.EncoderRendition) metadata.EncoderRendition {
	variant := metadata.EncoderRendition{Playlist: l.playlist, InitSection: l.initSection}
	if prefix, found := strings.CutSuffix(getStem(l.name), strconv.FormatUint(l.sequence, 10)); found {
		// By default the playlist's name is the prefix. In other names, several zeros pad the number.
		if variant.FilePrefix = prefix; prefix+".m3u8" != l.playlist && strings.HasSuffix(prefix, "00") {
			variant.FilePrefix = strings.TrimRight(prefix, "0")
		}
	}
	variant.Name = chooseRenditionName(known, variant)
	return variant
}

// getIndex returns the index of the entry's file in its rendition, which is usually its media sequence number.
func (l listing) getIndex(known []metadata.EncoderRendition) uint64 {
	index, _ := computeIndex(known, l.describeVariant(known), l.sequence)
	return index
}

// parseNumberAfter returns the number that follows prefix in stem. It ignores the times in both.
func parseNumberAfter(stem, prefix string) (number uint64, found bool) {
	digits, hasPrefix := strings.CutPrefix(maskTimes(stem), maskTimes(prefix))
	number, err := strconv.ParseUint(digits, 10, 62)
	return number, hasPrefix && prefix != "" && err == nil
}

func findRendition(renditions []metadata.EncoderRendition, name string) int {
	return slices.IndexFunc(renditions, func(rendition metadata.EncoderRendition) bool { return rendition.Name == name })
}

// matchFileName returns the rendition and the index that the name of a file implies. It requires r.mu.
// 720p600.ts is both file 600 of 720p and file 0 of 720p60. Those numbers differ by at least 10, so the nearer to the run's newest decides.
func (r *run) matchFileName(name string) (matched metadata.EncoderRendition, index uint64, found bool) {
	if !r.record.HasRenditions() {
		return matched, 0, false
	}
	known, stem, newest := r.record.Renditions, getStem(name), int64(-1)
	variants, _ := r.selectReadings(stem)
	// A recovered record has no prefixes. The playlist of a rendition shows that, or else its name does.
	var listed []metadata.EncoderRendition
	for _, entries := range r.listings.byPlaylist {
		last := entries[len(entries)-1]
		listed, newest = append(listed, last.describeVariant(known)), max(newest, int64(last.getIndex(known)))
	}
	for _, variant := range slices.Concat(known, listed) {
		if position := findRendition(known, variant.Name); position < 0 || known[position].FirstStem == "" {
			variants = append(variants, variant)
		}
	}
	if slices.ContainsFunc(known, isRecovered) {
		for length := len(strings.TrimRight(stem, decimalDigits)); length < len(stem); length++ {
			if variant, found := findRecoveredRendition(known, stem[:length]); found && findRendition(listed, variant.Name) < 0 {
				variant.FilePrefix = stem[:length]
				variants = append(variants, variant)
			}
		}
	}
	for _, saved := range r.lastSaved {
		if saved.rendition != "" {
			newest = max(newest, int64(saved.index))
		}
	}
	measureDistance := func(index uint64) int64 { return max(int64(index)-newest, newest-int64(index)) }
	for _, variant := range variants {
		number, hasPrefix := parseNumberAfter(stem, variant.FilePrefix)
		if !hasPrefix {
			continue
		}
		switch candidate, _ := computeIndex(known, variant, number); {
		case found && variant.Name == matched.Name:
		case found && candidate == index:
			matched = selectClosestVariant(name, matched, variant)
		case found && newest < 0:
			return matched, 0, false
		case !found || measureDistance(candidate) < measureDistance(index):
			matched, index, found = variant, candidate, true
		}
	}
	if position := findRendition(known, matched.Name); found && position >= 0 && matched.FirstStem != "" {
		matched = known[position]
	}
	return matched, index, found
}
