package hlsupload

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// listingTimeout is how long a file waits for its playlist, which ffmpeg sends directly after it on a new connection.
	listingTimeout = 2 * timeouts.PathAllowance
	// listingRetryInterval follows a timeout. No file waits in it, so an encoder that sends no
	// playlist, or sends it only after the response, is delayed for a twentieth of the time.
	listingRetryInterval = 20 * listingTimeout
	maxListingCount      = 2 * maxTicketCount
)

// listing is one entry of a media playlist.
type listing struct {
	fileName
	// playlist and section are file names. section is empty for MPEG-TS.
	playlist, section string
	// duration is 0 if it is malformed, or an integer, which RFC 8216 4.3.2.1 defines as rounded.
	duration time.Duration
	// unusedIndexCount is the number of indexes between this file and the previous one of its playlist, as with -strftime.
	unusedIndexCount uint64
	// position is the number of earlier files in the playlist.
	position   uint64
	isOnlyFile bool
}

// listings holds the recent playlist entries of one run.
type listings struct {
	entries             []listing
	lastDuration        time.Duration
	hasSeveralPlaylists bool
	refusal             string
	timedOutAt          time.Time
}

func (l *listings) findEntry(name string) int {
	return slices.IndexFunc(l.entries, func(entry listing) bool { return entry.name == name })
}

func (l *listings) addPlaylist(parsed playlist) {
	l.refusal = cmp.Or(l.refusal, parsed.refusal)
	for _, listed := range parsed.files {
		l.hasSeveralPlaylists = l.hasSeveralPlaylists || (len(l.entries) > 0 && l.entries[0].playlist != listed.playlist)
		if index := l.findEntry(listed.name); index >= 0 { // Playlists can overtake each other.
			known := &l.entries[index]
			known.isOnlyFile, known.unusedIndexCount = known.isOnlyFile || listed.isOnlyFile, max(known.unusedIndexCount, listed.unusedIndexCount)
		} else {
			l.entries = append(l.entries[max(len(l.entries)+1-maxListingCount, 0):], listed)
		}
		l.lastDuration = cmp.Or(listed.duration, l.lastDuration)
	}
}

// waitForListing returns the playlist entry of a file, or zero if that is late. Only the entry tells how long the file's last frame lasts,
// and which variant a name such as stream_10.ts has. So a run with several playlists saves no file without one.
func (r *run) waitForListing(name string, startedAt time.Time) (listed listing, err error) {
	isListed := func() bool { return r.listings.findEntry(name) >= 0 }
	if !r.waitUntil(startedAt.Add(listingTimeout), func() bool { return isListed() || time.Since(r.listings.timedOutAt) < listingRetryInterval }) {
		r.updateState(func() { r.listings.timedOutAt = time.Now() })
	}
	if !r.waitUntil(startedAt.Add(reorderTimeout), func() bool { return isListed() || !r.listings.hasSeveralPlaylists }) {
		return listed, newVariantProblem(name)
	}
	return r.getListing(name)
}

// getListing returns the playlist entry of a file, or zero if none has arrived.
func (r *run) getListing(name string) (listed listing, err error) {
	r.readState(func() {
		if r.listings.refusal != "" {
			err = r.newRefusal(r.listings.refusal)
		} else if index := r.listings.findEntry(name); index >= 0 {
			listed = r.listings.entries[index]
		}
	})
	return listed, err
}
