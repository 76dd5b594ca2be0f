package hlsupload

import (
	"context"
	"maps"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// listingTimeout is how long a file waits for its playlist, for which ffmpeg opens a connection.
	listingTimeout = 2 * timeouts.PathAllowance
	// listingRetryInterval follows a timeout. No file waits in it, so an encoder that sends no
	// playlist, or sends it only after the response, is delayed for a twentieth of the time.
	listingRetryInterval = 20 * listingTimeout
)

// listings holds the durations in the recent playlists of one encoder. Only they tell how long the
// last frame of a file lasts. ffmpeg sends a playlist directly after each file.
type listings struct {
	mu      sync.Mutex // Guards the fields below.
	byIndex map[uint64]listing
	// tails has the last entries of the latest playlists. Runs that wait together have the same indexes.
	tails        []playlistTail
	lastDuration time.Duration
	changed      chan struct{} // Closed and replaced by each playlist.
	timedOutAt   time.Time
	open         openPlaylist
}

// openPlaylist describes the latest playlist without EXT-X-ENDLIST. It is zero if there is none.
type openPlaylist struct {
	lastIndex uint64
	startedAt time.Time
}

type listing struct {
	duration time.Duration
	listedAt time.Time // The start of the request.
	position uint64    // In the playlist.
}

// playlistTail is the last entry of a playlist: the file that its encoder has sent directly before.
type playlistTail struct {
	listing
	index uint64
	// hasEnded is true if the playlist has EXT-X-ENDLIST.
	hasEnded bool
}

func newListings() *listings {
	return &listings{byIndex: make(map[uint64]listing), changed: make(chan struct{})}
}

// addPlaylist records those of files, which must not be empty, whose uploads can be in progress.
func (l *listings) addPlaylist(files []listedFile, hasEnded bool, startedAt time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for position := max(len(files)-maxTicketCount, 0); position < len(files); position++ {
		listed := files[position]
		if index, hasIndex := parseFileIndex(listed.uri); hasIndex && listed.duration >= media.MinSegmentDuration && listed.duration <= media.MaxSegmentDuration {
			entry := listing{duration: listed.duration, listedAt: startedAt, position: uint64(position)}
			if l.byIndex[index], l.lastDuration = entry, listed.duration; position == len(files)-1 {
				l.tails = keepLast(append(l.tails, playlistTail{entry, index, hasEnded}), maxTicketCount)
			}
		}
	}
	lastIndex, _ := parseFileIndex(files[len(files)-1].uri)
	maps.DeleteFunc(l.byIndex, func(index uint64, _ listing) bool {
		return countSteps(min(index, lastIndex), max(index, lastIndex)) > maxTicketCount
	})
	close(l.changed)
	l.changed = make(chan struct{})
	if !hasEnded {
		l.open = openPlaylist{lastIndex: lastIndex, startedAt: startedAt}
	}
}

func (l *listings) getOpenPlaylist() openPlaylist {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.open
}

// getLastDuration returns the last duration of the latest playlist, or 0.
func (l *listings) getLastDuration() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lastDuration
}

// markFile records in f whether a playlist that ends with it has arrived at about the same time.
func (l *listings) markFile(f *file) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if tail, isListed := l.findTail(f.Index, f.StartedAt); isListed {
		f.isListed, f.isListedFirst, f.isListedLast = true, tail.position == 0, tail.hasEnded
	}
}

// findTail returns the playlist that ends with the file index and is nearest to startedAt, within listingTimeout. It requires l.mu.
func (l *listings) findTail(index uint64, startedAt time.Time) (nearest playlistTail, isFound bool) {
	limit := listingTimeout
	for _, tail := range l.tails {
		if distance := tail.listedAt.Sub(startedAt).Abs(); tail.index == index && distance < limit {
			nearest, isFound, limit = tail, true, distance
		}
	}
	return nearest, isFound
}

// findSecondListing returns the start of a playlist that ends with the file index, clearly after the one of the request that began
// at startedAt, or zero. ffmpeg sends one for each file, so another process has then reached that index.
func (l *listings) findSecondListing(index uint64, startedAt time.Time) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	own, isListed := l.findTail(index, startedAt)
	for _, tail := range l.tails {
		if isListed && tail.index == index && tail.listedAt.Sub(own.listedAt) > paceTolerance {
			return tail.listedAt
		}
	}
	return time.Time{}
}

// findListing returns the entry of the file index, whose request began at startedAt. An older entry
// is that of an earlier run of the encoder. It requires l.mu.
func (l *listings) findListing(index uint64, startedAt time.Time) (listing, bool) {
	if tail, isFound := l.findTail(index, startedAt); isFound {
		return tail.listing, true
	}
	latest := l.byIndex[index]
	return latest, startedAt.Sub(latest.listedAt) < listingTimeout
}

// countListedBefore returns the number of files before index in the playlist that has listed the
// file index, whose request began at startedAt.
func (l *listings) countListedBefore(index uint64, startedAt time.Time) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if listed, isListed := l.findListing(index, startedAt); isListed {
		return listed.position
	}
	return 0
}

// waitForDuration returns the listed duration of the file index, whose request began at startedAt
// and whose body was complete at arrivedAt.
func (l *listings) waitForDuration(ctx context.Context, index uint64, startedAt, arrivedAt time.Time) (duration time.Duration, isListed bool) {
	for {
		l.mu.Lock()
		listed, isListed := l.findListing(index, startedAt)
		changed, mayWait := l.changed, time.Since(l.timedOutAt) > listingRetryInterval
		delay := listingTimeout - time.Since(arrivedAt)
		if !isListed && mayWait && delay <= 0 {
			l.timedOutAt = time.Now()
		}
		l.mu.Unlock()
		if isListed {
			return listed.duration, true
		}
		if !mayWait || delay <= 0 || timing.WaitForChange(ctx, changed, delay) != nil {
			return 0, false
		}
	}
}
