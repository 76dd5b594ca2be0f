package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/vod"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// playlistName is that of the index, and of each recording's media playlist.
	playlistName   = "index.m3u8"
	nameTimeLayout = "20060102T150405Z"
	clipTimeLayout = "20060102T150405.999Z"
	// maxEntryCount bounds the playlist, which each commit writes whole, to 2 MB. It is 12 hours of 2 s segments.
	maxEntryCount = 21_600
	// minPauseDuration without a segment starts the next recording.
	minPauseDuration = segment.WindowDuration
	// maxGapDuration is the longest gap within a recording.
	maxGapDuration = time.Hour
)

// recording is the newest recording of an archive. After an error it may differ from the store, and must be read again.
type recording struct {
	store Store
	// root is the directory of the archive, and name that of the recording in it. name is "" in an empty archive.
	root, name string
	entries    []vod.Entry
	// committedCount of entries are in the stored playlist.
	committedCount int
	// lastNumber is the segment of the last entry, or 0.
	lastNumber uint64
	// peakBitrateBps covers the entries that this process has added.
	peakBitrateBps int64
}

func readRecording(ctx context.Context, store Store, root string) (*recording, error) {
	r, indexPath := &recording{store: store, root: root}, path.Join(root, playlistName)
	index, err := store.ReadFile(ctx, indexPath)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	} else if err != nil {
		return nil, err
	}
	lines := strings.Split(strings.TrimSpace(string(index)), "\n")
	r.name = path.Dir(lines[len(lines)-1])
	playlist, err := store.ReadFile(ctx, r.getPath(playlistName))
	if err == nil {
		r.entries, err = vod.ParsePlaylist(playlist)
	}
	if err == nil {
		uri := r.getLastEntry().URI
		r.lastNumber, err = strconv.ParseUint(strings.TrimSuffix(uri, path.Ext(uri)), 10, 64)
	}
	if err != nil {
		return nil, fmt.Errorf("the recording that %s names is unusable; delete that file to start a new one: %w", indexPath, err)
	}
	r.committedCount = len(r.entries)
	return r, nil
}

func (r *recording) getPath(file string) string { return path.Join(r.root, r.name, file) }

// getLastEntry returns the zero Entry in an empty archive.
func (r *recording) getLastEntry() vod.Entry {
	if len(r.entries) == 0 {
		return vod.Entry{}
	}
	return r.entries[len(r.entries)-1]
}

// canAppend is false after a pause, which usually separates two shows. No tag ends EXT-X-MAP.
func (r *recording) canAppend(listed client.WindowSegment, hasGap bool) bool {
	last := r.getLastEntry()
	pause := listed.ProgramTime.Sub(last.ProgramTime.Add(last.Duration))
	isPause := pause > maxGapDuration || !hasGap && pause >= minPauseDuration
	return listed.Number > r.lastNumber && !isPause && len(r.entries) < maxEntryCount && path.Ext(last.URI) == vod.GetExtension(listed.ContentType)
}

// addSegment writes the files of listed. gap is vod.Entry.Gap. The segment counts after the next commitPlaylist.
func (r *recording) addSegment(ctx context.Context, listed client.WindowSegment, body []byte, gap string) error {
	if !r.canAppend(listed, gap != "") {
		if err := r.commitPlaylist(ctx); err != nil {
			return err
		}
		*r = recording{store: r.store, root: r.root, name: fmt.Sprintf("%s-%d", listed.ProgramTime.UTC().Format(nameTimeLayout), listed.Number)}
	}
	entry := vod.Entry{
		URI: strconv.FormatUint(listed.Number, 10) + vod.GetExtension(listed.ContentType), ProgramTime: listed.ProgramTime, Duration: listed.GetDuration(),
		Discontinuity: len(r.entries) > 0 && (listed.Discontinuity || listed.PreviousNumber != r.lastNumber), Gap: gap,
	}
	r.peakBitrateBps = max(r.peakBitrateBps, int64(float64(8*len(body))/max(listed.DurationSeconds, 0.001)))
	if initialization, fragments, _ := media.SplitMP4(body); vod.IsMP4(listed.ContentType) && len(initialization) > 0 {
		if entry.Discontinuity || len(r.entries) == 0 {
			entry.MapURI = fmt.Sprintf("init-%d.mp4", listed.Number)
			if err := r.store.WriteFile(ctx, r.getPath(entry.MapURI), media.ContentTypeMP4, initialization); err != nil {
				return err
			}
		}
		if !entry.Discontinuity { // VLC ignores a second EXT-X-MAP.
			body = fragments
		}
	}
	r.entries, r.lastNumber = append(r.entries, entry), listed.Number
	return r.store.WriteFile(ctx, r.getPath(entry.URI), selectContentType(listed), body)
}

// selectContentType never returns the broadcaster's own type, which could make a browser run the file as a page.
func selectContentType(listed client.WindowSegment) string {
	if vod.IsMP4(listed.ContentType) {
		return media.ContentTypeMP4
	}
	return media.ContentTypeMPEGTS
}

// commitPlaylist writes the playlist if it has new entries, and after its first version the index.
func (r *recording) commitPlaylist(ctx context.Context) error {
	if r.committedCount == len(r.entries) {
		return nil
	}
	err := r.store.WriteFile(ctx, r.getPath(playlistName), vod.ContentType, vod.FormatPlaylist(r.entries))
	if err == nil && r.committedCount == 0 {
		index := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=%d\n%s\n", r.peakBitrateBps, path.Join(r.name, playlistName))
		err = r.store.WriteFile(ctx, path.Join(r.root, playlistName), vod.ContentType, index)
	}
	r.committedCount = len(r.entries)
	return err
}
