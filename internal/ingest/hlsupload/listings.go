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
	mu           sync.Mutex // Guards the fields below.
	byIndex      map[uint64]listing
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
	// lastAt is listedAt of the latest playlist that has ended with the file, isOnly whether that had no other, and isEnd whether it had EXT-X-ENDLIST.
	lastAt        time.Time
	isOnly, isEnd bool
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
			entry := l.byIndex[index]
			if entry.duration, entry.listedAt, entry.position = listed.duration, startedAt, uint64(position); position == len(files)-1 {
				entry.lastAt, entry.isOnly, entry.isEnd = entry.listedAt, position == 0, hasEnded
			}
			l.byIndex[index], l.lastDuration = entry, listed.duration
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
	if listed := l.byIndex[f.Index]; f.StartedAt.Sub(listed.lastAt).Abs() < listingTimeout {
		f.isListed, f.isListedFirst, f.isListedLast = true, listed.isOnly, listed.isEnd
	}
}

// countListedBefore returns the number of files before index in the playlist that has listed the
// file index, whose request began at startedAt.
func (l *listings) countListedBefore(index uint64, startedAt time.Time) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if listed := l.byIndex[index]; startedAt.Sub(listed.listedAt) < listingTimeout {
		return listed.position
	}
	return 0
}

// waitForDuration returns the listed duration of the file index, whose request began at startedAt
// and whose body was complete at arrivedAt. An older listing is that of an earlier run of the encoder.
func (l *listings) waitForDuration(ctx context.Context, index uint64, startedAt, arrivedAt time.Time) (duration time.Duration, isListed bool) {
	for {
		l.mu.Lock()
		listed, changed := l.byIndex[index], l.changed
		isListed = startedAt.Sub(listed.listedAt) < listingTimeout
		mayWait := time.Since(l.timedOutAt) > listingRetryInterval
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
