package hlsupload

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// listingTimeout is how long a file waits for its playlist, which ffmpeg sends directly after it on a new connection.
	listingTimeout = 2 * timeouts.PathAllowance
	// listingRetryInterval follows a timeout. No file waits in it, so an encoder that sends no
	// playlist, or sends it only after the response, is delayed for a twentieth of the time.
	listingRetryInterval = 20 * listingTimeout
	maxListingCount      = 2 * maxTicketCount
	// maxRecentCount is half the least distance between two files with one name.
	maxRecentCount   = 5
	maxPlaylistCount = 2 * segment.MaxRenditionCount
)

// listing is one entry of a media playlist.
type listing struct {
	fileName
	// playlist and section are file names. section is empty for MPEG-TS.
	playlist, initSection string
	// duration is 0 if it is malformed, or an integer, which RFC 8216 4.3.2.1 defines as rounded.
	duration time.Duration
	// unusedIndexCount is the number of indexes between this file and the previous one of its playlist, as with -strftime.
	unusedIndexCount uint64
	// position is the number of earlier files in the playlist.
	position uint64
	// sequence is the media sequence number.
	sequence   uint64
	isOnlyFile bool
	arrivedAt  time.Time
	// isFinal is true for the last file of a playlist that has ended.
	isFinal bool
}

// listings holds the recent playlist entries of one run.
type listings struct {
	byPlaylist   map[string][]listing
	lastDuration time.Duration
	refusal      string
	timedOutAt   time.Time
}

func findEntry(entries []listing, name string) int {
	return slices.IndexFunc(entries, func(entry listing) bool { return entry.name == name })
}

// findListing returns zero if no playlist has the file. It requires r.mu.
func (r *run) findListing(name string) listing {
	matched, _, isMatched := r.matchFileName(name)
	for _, entries := range r.listings.byPlaylist {
		index := findEntry(entries, name)
		if index < 0 {
			continue
		}
		// An old entry of another variant is that of an earlier file with the same name.
		isOld := len(entries)-index > maxRecentCount || time.Since(entries[index].arrivedAt) > arrivalTimeout
		if !isOld || !isMatched || matched.Name == entries[index].describeVariant(r.record.Renditions).Name {
			return entries[index]
		}
	}
	return listing{}
}

func (l *listings) hasSeveralPlaylists() bool { return len(l.byPlaylist) > 1 }

// addPlaylist takes a playlist with files.
func (l *listings) addPlaylist(parsed playlist) {
	name := parsed.files[0].playlist
	entries := l.byPlaylist[name]
	if l.refusal = cmp.Or(l.refusal, parsed.refusal); l.byPlaylist == nil {
		l.byPlaylist = make(map[string][]listing)
	} else if entries == nil && len(l.byPlaylist) >= maxPlaylistCount {
		return
	}
	for _, listed := range parsed.files {
		if index := findEntry(entries, listed.name); index >= 0 { // Playlists can overtake each other.
			known := &entries[index]
			known.isOnlyFile, known.unusedIndexCount = known.isOnlyFile || listed.isOnlyFile, max(known.unusedIndexCount, listed.unusedIndexCount)
		} else {
			listed.arrivedAt = time.Now()
			entries = append(entries[max(len(entries)+1-maxListingCount, 0):], listed)
		}
		l.lastDuration = cmp.Or(listed.duration, l.lastDuration)
	}
	l.byPlaylist[name] = entries
}

// waitForListing returns the playlist entry of a file, or zero if that is late. Only the entry tells how long the file's last frame lasts,
// and which variant a name such as stream_10.ts has. So a run with several playlists saves no file without one, unless the record knows its prefix.
func (r *run) waitForListing(name string, startedAt time.Time) (listed listing, err error) {
	isListed := func() bool { return r.findListing(name).playlist != "" }
	if !r.waitUntil(startedAt.Add(listingTimeout), func() bool { return isListed() || time.Since(r.listings.timedOutAt) < listingRetryInterval }) {
		r.updateState(func() { r.listings.timedOutAt = time.Now() })
	}
	if !r.waitUntil(startedAt.Add(reorderTimeout), func() bool {
		_, _, isMatched := r.matchFileName(name)
		return isListed() || isMatched || !r.listings.hasSeveralPlaylists()
	}) {
		return listed, newUnlistedProblem(name)
	}
	return r.getListing(name)
}

// getListing returns the playlist entry of a file, or zero if none has arrived.
func (r *run) getListing(name string) (listed listing, err error) {
	r.readState(func() {
		if listed = r.findListing(name); r.listings.refusal != "" {
			err = r.newRefusal(r.listings.refusal)
		}
	})
	return listed, err
}
