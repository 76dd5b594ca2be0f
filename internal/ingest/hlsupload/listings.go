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
}

type listing struct {
	duration time.Duration
	listedAt time.Time
}

func newListings() *listings {
	return &listings{byIndex: make(map[uint64]listing), changed: make(chan struct{})}
}

// addPlaylist records those of files, which must not be empty, whose uploads can be in progress.
func (l *listings) addPlaylist(files []listedFile) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, listed := range files[max(len(files)-maxTicketCount, 0):] {
		if index, hasIndex := parseFileIndex(listed.uri); hasIndex && listed.duration >= media.MinSegmentDuration && listed.duration <= media.MaxSegmentDuration {
			l.byIndex[index], l.lastDuration = listing{duration: listed.duration, listedAt: time.Now()}, listed.duration
		}
	}
	lastIndex, _ := parseFileIndex(files[len(files)-1].uri)
	maps.DeleteFunc(l.byIndex, func(index uint64, _ listing) bool {
		return max(index, lastIndex)-min(index, lastIndex) > maxTicketCount
	})
	close(l.changed)
	l.changed = make(chan struct{})
}

// getLastDuration returns the last duration of the latest playlist, or 0.
func (l *listings) getLastDuration() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lastDuration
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
