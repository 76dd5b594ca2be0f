package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/vod"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// playlistName is that of the index, and of each recording's media playlist.
	playlistName = "index.m3u8"
	// maxEntryCount bounds the playlist, which each commit writes whole, to 2 MB. It is 12 hours of 2 s segments.
	maxEntryCount = 21_600
	// minPauseDuration without a segment starts the next recording.
	minPauseDuration = segment.WindowDuration
	// maxGapDuration is the longest gap within a recording.
	maxGapDuration = time.Hour
)

// errUnusable marks a playlist that the store has reported as absent, or that is malformed.
var errUnusable = errors.New("unusable playlist")

// recording is one directory of an archive.
type recording struct {
	store     Store
	directory string
	// entries ascend by number.
	entries []vod.Entry
	version Version
	// isModified is true if entries differ from the stored playlist.
	isModified bool
	// isRemoved is true if the playlist has been moved or deleted. entries then has only its last known entry, and gets no other.
	isRemoved bool
	// tracks are those with samples in the first segment. They are nil until readTracks, and empty for an unknown format.
	tracks media.TrackList
}

// readRecording returns an empty recording together with errUnusable.
func readRecording(ctx context.Context, store Store, directory string) (*recording, error) {
	r := &recording{store: store, directory: directory}
	playlist, version, err := store.ReadFile(ctx, r.getPath(playlistName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err == nil {
		r.version = version
		r.entries, err = vod.ParsePlaylist(playlist)
	}
	if err == nil && slices.ContainsFunc(r.entries, func(entry vod.Entry) bool { return getNumber(entry) == 0 }) {
		r.entries, err = nil, errors.New("a URI has no segment number")
	}
	if err != nil {
		return r, fmt.Errorf("%w %s: %w", errUnusable, r.getPath(playlistName), err)
	}
	return r, nil
}

func (r *recording) getPath(file string) string { return path.Join(r.directory, file) }

func (r *recording) getLastEntry() vod.Entry { return r.entries[len(r.entries)-1] }

// findIndex returns the index of the first entry from number on, and whether that has number.
func (r *recording) findIndex(number uint64) (int, bool) {
	return slices.BinarySearchFunc(r.entries, number, func(entry vod.Entry, number uint64) int { return cmp.Compare(getNumber(entry), number) })
}

func (r *recording) readTracks(ctx context.Context) error {
	if r.tracks != nil {
		return nil
	}
	content, err := r.readMedia(ctx, cmp.Or(r.entries[0].MapURI, r.entries[0].URI))
	if err == nil {
		r.tracks = media.ListTracks(content).SelectSampledTracks()
	}
	return err
}

// readMedia returns no content for a file that has been deleted.
func (r *recording) readMedia(ctx context.Context, file string) ([]byte, error) {
	content, _, err := r.store.ReadFile(ctx, r.getPath(file))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// keepsTimestampsAscending reports whether body, the segment of entry, overlaps none of its neighbors in r. It compares only
// MP4, of which ffmpeg omits frames after a restart of the timestamps.
func (r *recording) keepsTimestampsAscending(ctx context.Context, entry vod.Entry, body []byte) (bool, error) {
	index, isStored := r.findIndex(getNumber(entry))
	initialization, fragments, isMP4 := media.SplitMP4(body)
	if !isMP4 || isStored || index == len(r.entries) && !entry.Discontinuity && entry.Gap == "" {
		return true, nil
	}
	added, addedErr := media.MeasureMP4(initialization, fragments)
	for neighborIndex := max(index-1, 0); neighborIndex <= min(index, len(r.entries)-1); neighborIndex++ {
		content, err := r.readMedia(ctx, r.entries[neighborIndex].URI)
		if err != nil {
			return false, err
		}
		_, fragments, _ := media.SplitMP4(content)
		neighbor, neighborErr := media.MeasureMP4(initialization, fragments)
		first, second := neighbor, added
		if neighborIndex == index {
			first, second = added, neighbor
		}
		if addedErr == nil && neighborErr == nil && second.RestartsTimestamps(first) {
			return false, nil
		}
	}
	return true, nil
}

// canAdd reports whether entry, whose segment has tracks, belongs in r. It requires readTracks. No tag ends EXT-X-MAP.
func (r *recording) canAdd(entry vod.Entry, tracks media.TrackList) bool {
	index, _ := r.findIndex(getNumber(entry))
	switch {
	case path.Ext(entry.URI) != path.Ext(r.entries[0].URI):
		return false
	case index == 0:
		return !isPause(entry, r.entries[0]) && r.tracks.CanContinueTracks(tracks, true)
	case index == len(r.entries) && (index >= maxEntryCount || isPause(r.getLastEntry(), entry)):
		return false
	}
	return r.tracks.CanContinueTracks(tracks, entry.Discontinuity && entry.Duration >= media.MaxSampleInterval)
}

// isPause reports whether the time between previous and next is that between two shows.
func isPause(previous, next vod.Entry) bool {
	pause := next.ProgramTime.Sub(previous.ProgramTime.Add(previous.Duration))
	return pause > maxGapDuration || next.Gap == "" && pause >= minPauseDuration
}

// buildEntry returns the entry of listed, if the archive may lack the segments from gapStart.
func buildEntry(listed client.WindowSegment, gapStart uint64) vod.Entry {
	return vod.Entry{
		URI: strconv.FormatUint(listed.Number, 10) + vod.GetExtension(listed.ContentType), Gap: formatGap(gapStart, listed.Number),
		ProgramTime: listed.ProgramTime, Duration: listed.GetDuration(), Discontinuity: listed.Discontinuity,
	}
}

// addSegment writes the files of listed, and inserts its entry. The segment counts after the next commitPlaylist.
func (r *recording) addSegment(ctx context.Context, listed client.WindowSegment, entry vod.Entry, body []byte) error {
	index, isStored := r.findIndex(listed.Number)
	if isStored {
		return nil
	}
	entry.Discontinuity = index > 0 && !r.continuesPrevious(index, listed)
	if initialization, fragments, _ := media.SplitMP4(body); vod.IsMP4(listed.ContentType) && len(initialization) > 0 {
		if entry.Discontinuity || index == 0 {
			entry.MapURI = fmt.Sprintf("init-%d.mp4", listed.Number)
			if _, err := r.store.WriteFile(ctx, r.getPath(entry.MapURI), media.ContentTypeMP4, initialization, VersionAny); err != nil {
				return err
			}
		}
		if !entry.Discontinuity { // VLC ignores a second EXT-X-MAP.
			body = fragments
		}
	}
	if index < len(r.entries) {
		r.entries[index].Discontinuity = true // Until joinEntry.
	}
	r.entries, r.isModified = slices.Insert(r.entries, index, entry), true
	_, err := r.store.WriteFile(ctx, r.getPath(entry.URI), selectContentType(listed), body, VersionAny)
	return err
}

func (r *recording) continuesPrevious(index int, listed client.WindowSegment) bool {
	return index > 0 && !listed.Discontinuity && listed.PreviousNumber == getNumber(r.entries[index-1])
}

// joinEntry shrinks the gap before the entry of listed, which has index, to gapStart. It removes a discontinuity that only the gap has caused.
func (r *recording) joinEntry(index int, listed client.WindowSegment, gapStart uint64) {
	entry := r.entries[index]
	entry.Gap = formatGap(gapStart, listed.Number)
	if entry.Gap == "" && r.continuesPrevious(index, listed) {
		entry.Discontinuity, entry.MapURI = false, ""
	}
	r.isModified = r.isModified || entry != r.entries[index]
	r.entries[index] = entry
}

// selectContentType never returns the broadcaster's own type, which could make a browser run the file as a page.
func selectContentType(listed client.WindowSegment) string {
	if vod.IsMP4(listed.ContentType) {
		return media.ContentTypeMP4
	}
	return media.ContentTypeMPEGTS
}

func (r *recording) commitPlaylist(ctx context.Context) (err error) {
	if r.isModified {
		r.isModified = false
		r.version, err = r.store.WriteFile(ctx, r.getPath(playlistName), vod.ContentType, vod.FormatPlaylist(r.entries), r.version)
	}
	return err
}
