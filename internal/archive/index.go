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
	"strings"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/vod"
)

const (
	nameTimeLayout = "20060102T150405Z"
	// earlierPrefix starts a comment of the index.
	earlierPrefix   = "#BITLARK-EARLIER:"
	bandwidthPrefix = "#EXT-X-STREAM-INF:BANDWIDTH="
	// idlePrefix starts the only comment of an index without recordings, whose value is archiveIndex.idleAt.
	idlePrefix = "#BITLARK-IDLE-AT:"
	// endPrefix starts the comment before each recording of the index, with the URI and the date of its last entry at that write.
	endPrefix = "#BITLARK-END:"
)

// archiveIndex has the recordings that index.m3u8 names. After an error it may differ from the store, and must be read again.
type archiveIndex struct {
	store Store
	root  string
	// recordings ascend by their last number. None is empty.
	recordings []*recording
	version    Version
	// isModified is true if the stored index lacks one of recordings, or the end of a finished broadcast.
	isModified bool
	// peakBitrateBps covers the stored index, and the segments that were added to the newest recording since.
	peakBitrateBps int64
	// idleAt is the tailEvidence.idleAt of a stored index without recordings, or zero.
	idleAt time.Time
	// storedEnd was the last entry when the index was written.
	storedEnd vod.Entry
}

// recordingEnd is the last entry that the playlist in directory is known to have had.
type recordingEnd struct {
	directory string
	entry     vod.Entry
}

// readIndex replaces a recording that the store reports as absent by its last entry, from the index or from knownEnd.
func readIndex(ctx context.Context, store Store, root string, knownEnd recordingEnd) (*archiveIndex, error) {
	x, indexPath := &archiveIndex{store: store, root: root}, path.Join(root, playlistName)
	content, version, err := store.ReadFile(ctx, indexPath)
	if errors.Is(err, fs.ErrNotExist) {
		return x, nil
	} else if err != nil {
		return nil, err
	}
	x.version = version
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	if value, isEmpty := strings.CutPrefix(lines[len(lines)-1], idlePrefix); isEmpty {
		if x.idleAt, err = time.Parse(time.RFC3339, value); err != nil {
			return nil, fmt.Errorf("delete %s to start a new recording, because its time is malformed: %w", indexPath, err)
		}
		return x, nil
	}
	for lineIndex, line := range lines {
		name, isEarlier := strings.CutPrefix(line, earlierPrefix)
		if value, found := strings.CutPrefix(line, bandwidthPrefix); found {
			x.peakBitrateBps, _ = strconv.ParseInt(value, 10, 64) // The next segment replaces a malformed value.
		}
		if value, found := strings.CutPrefix(line, endPrefix); found {
			uri, date, _ := strings.Cut(value, ",")
			programTime, err := time.Parse(time.RFC3339Nano, date)
			if x.storedEnd = (vod.Entry{URI: uri, ProgramTime: programTime}); err != nil {
				x.storedEnd = vod.Entry{}
			}
		}
		if !isEarlier && lineIndex < len(lines)-1 {
			continue
		}
		switch named, err := readRecording(ctx, store, path.Join(root, path.Base(path.Dir(name)))); {
		case err == nil:
			x.recordings = append(x.recordings, named)
		case !errors.Is(err, errUnusable):
			return nil, err
		case errors.Is(err, fs.ErrNotExist):
			end := x.storedEnd
			if knownEnd.directory == named.directory && getNumber(knownEnd.entry) > getNumber(end) {
				end = knownEnd.entry
			}
			if getNumber(end) > 0 {
				named.entries, named.isRemoved = []vod.Entry{{URI: end.URI, ProgramTime: end.ProgramTime}}, true
				x.recordings = append(x.recordings, named)
			}
		case !isEarlier:
			return nil, fmt.Errorf("delete %s to start a new recording, because it names the %w", indexPath, err)
		}
	}
	return x, nil
}

// getLastEntry returns the zero Entry in an empty archive.
func (x *archiveIndex) getLastEntry() vod.Entry {
	if len(x.recordings) == 0 {
		return vod.Entry{}
	}
	return x.recordings[len(x.recordings)-1].getLastEntry()
}

// getEnd returns the zero value in an empty archive. It requires that all entries are committed.
func (x *archiveIndex) getEnd() recordingEnd {
	if len(x.recordings) == 0 {
		return recordingEnd{}
	}
	return recordingEnd{x.recordings[len(x.recordings)-1].directory, x.getLastEntry()}
}

// entryPosition locates an entry. The zero value is none.
type entryPosition struct {
	recording *recording
	index     int
}

func (p entryPosition) getEntry() vod.Entry {
	if p.recording == nil {
		return vod.Entry{}
	}
	return p.recording.entries[p.index]
}

func (p entryPosition) getNumber() uint64 { return getNumber(p.getEntry()) }

func (p entryPosition) isRemoved() bool { return p.recording != nil && p.recording.isRemoved }

// findNeighbors returns the last entry below number, and the first from number on.
func (x *archiveIndex) findNeighbors(number uint64) (previous, next entryPosition) {
	for _, r := range x.recordings {
		index, _ := r.findIndex(number)
		if index > 0 && getNumber(r.entries[index-1]) > previous.getNumber() {
			previous = entryPosition{r, index - 1}
		}
		if index < len(r.entries) && (next.recording == nil || getNumber(r.entries[index]) < next.getNumber()) {
			next = entryPosition{r, index}
		}
	}
	return previous, next
}

// lacksSegment reports whether segment number is absent. Below the first entry and its gap, it belongs to a closed recording.
func (x *archiveIndex) lacksSegment(number uint64) bool {
	previous, next := x.findNeighbors(number)
	return next.getNumber() != number && !next.isRemoved() && (previous.recording != nil || number >= getGapStart(next.getEntry()))
}

// isOfAnotherCluster reports whether segments reuse the numbers of the archive, as those of a cluster that was set up afresh.
// A number keeps its date, and dates ascend with the numbers.
func (x *archiveIndex) isOfAnotherCluster(segments []client.WindowSegment) (hasConflict bool) {
	for _, listed := range segments {
		_, next := x.findNeighbors(listed.Number)
		if next.recording == nil || listed.IsGap {
			continue
		}
		lead, isStored := listed.ProgramTime.Sub(next.getEntry().ProgramTime), next.getNumber() == listed.Number
		if isStored && lead.Abs() < time.Millisecond {
			return false
		}
		hasConflict = hasConflict || isStored || listed.ProgramTime.After(x.getLastEntry().ProgramTime)
	}
	return hasConflict
}

// closeRecordings forgets the earlier recordings that end below number.
func (x *archiveIndex) closeRecordings(number uint64) {
	for len(x.recordings) > 1 && getNumber(x.recordings[0].getLastEntry()) < number {
		x.recordings = x.recordings[1:]
	}
}

// addSegment adds listed, whose entry is entry, to the recording of its predecessor or successor, or else to a new one.
func (x *archiveIndex) addSegment(ctx context.Context, listed client.WindowSegment, entry vod.Entry, body []byte) error {
	tracks := media.ListTracks(body)
	target, err := x.findRecording(ctx, entry, tracks, body)
	if err != nil {
		return err
	}
	if target == nil {
		// A write of the index may have failed after that of this playlist.
		name := fmt.Sprintf("%s-%d", listed.ProgramTime.UTC().Format(nameTimeLayout), listed.Number)
		if target, err = readRecording(ctx, x.store, path.Join(x.root, name)); err != nil && !errors.Is(err, errUnusable) {
			return err
		}
		if listed.Number > getNumber(x.getLastEntry()) {
			x.peakBitrateBps = 0
		}
		target.tracks, x.recordings, x.isModified = tracks.SelectSampledTracks(), append(x.recordings, target), true
	}
	if err := target.addSegment(ctx, listed, entry, body); err != nil {
		return err
	}
	x.peakBitrateBps = max(x.peakBitrateBps, int64(float64(8*len(body))/max(listed.DurationSeconds, 0.001)))
	slices.SortFunc(x.recordings, func(a, b *recording) int {
		return cmp.Compare(getNumber(a.getLastEntry()), getNumber(b.getLastEntry()))
	})
	return nil
}

// findRecording returns nil if entry needs a new recording.
func (x *archiveIndex) findRecording(ctx context.Context, entry vod.Entry, tracks media.TrackList, body []byte) (*recording, error) {
	previous, next := x.findNeighbors(getNumber(entry))
	for _, neighbor := range []*recording{previous.recording, next.recording} {
		if neighbor == nil || neighbor.isRemoved {
			continue
		}
		if err := neighbor.readTracks(ctx); err != nil {
			return nil, err
		}
		if !neighbor.canAdd(entry, tracks) {
			continue
		}
		if isAscending, err := neighbor.keepsTimestampsAscending(ctx, entry, body); isAscending || err != nil {
			return neighbor, err
		}
	}
	return nil, nil
}

// commitChanges writes the playlists that have changed, and then the index if isModified.
func (x *archiveIndex) commitChanges(ctx context.Context) (err error) {
	content := []byte("#EXTM3U\n")
	for index, r := range x.recordings {
		if err := r.commitPlaylist(ctx); err != nil {
			return err
		}
		prefix, end := earlierPrefix, r.getLastEntry()
		content = fmt.Appendf(content, "%s%s,%s\n", endPrefix, end.URI, end.ProgramTime.UTC().Format(time.RFC3339Nano))
		if index == len(x.recordings)-1 {
			prefix = fmt.Sprintf("%s%d\n", bandwidthPrefix, x.peakBitrateBps)
		}
		content = fmt.Appendf(content, "%s%s\n", prefix, path.Join(path.Base(r.directory), playlistName))
	}
	if x.isModified {
		x.isModified, x.storedEnd = false, x.getLastEntry()
		x.version, err = x.store.WriteFile(ctx, path.Join(x.root, playlistName), vod.ContentType, content, x.version)
	}
	return err
}

// writeEmptyIndex stores idleAt in an index without recordings.
func (x *archiveIndex) writeEmptyIndex(ctx context.Context, idleAt time.Time) (err error) {
	content := fmt.Appendf(nil, "#EXTM3U\n%s%s\n", idlePrefix, idleAt.UTC().Format(time.RFC3339))
	x.idleAt = idleAt
	x.version, err = x.store.WriteFile(ctx, path.Join(x.root, playlistName), vod.ContentType, content, x.version)
	return err
}
