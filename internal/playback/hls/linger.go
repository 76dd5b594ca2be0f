package hls

import (
	"context"
	"maps"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// After its viewers have moved, a server is drained once no player has asked for lingerQuietTime and for
	// its reload interval, or after maxLingerTime, because some players never stop asking.
	lingerQuietTime    = 10 * time.Second
	maxLingerTime      = 20 * time.Second
	lingerPollInterval = 50 * time.Millisecond
)

// computeReloadInterval returns the longest time between two playlist requests of a player. RFC 8216, 6.3.4,
// makes it wait for targetDuration, and VLC waits for up to twice as long.
func computeReloadInterval(targetDuration time.Duration) time.Duration {
	return 2 * min(targetDuration, media.MaxSegmentDuration)
}

// redirectLog records, by stream, the session requests that this server has redirected.
type redirectLog struct {
	mu      sync.Mutex // Guards streams.
	streams map[string]redirectRecord
}

type redirectRecord struct {
	redirectedAt time.Time
	// targetDuration is the highest that this server knows of the stream's redirected sessions.
	targetDuration time.Duration
	// listedAt is the start of the latest window listing that targetDuration includes.
	listedAt time.Time
}

func (l *redirectLog) recordRedirect(stream string, targetDuration time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	record := l.streams[stream]
	record.redirectedAt, record.targetDuration = time.Now(), max(record.targetDuration, targetDuration)
	l.streams[stream] = record
}

func (l *redirectLog) recordListing(stream string, listedAt time.Time, longestDuration time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if record, isKnown := l.streams[stream]; isKnown {
		record.listedAt, record.targetDuration = listedAt, max(record.targetDuration, longestDuration)
		l.streams[stream] = record
	}
}

func (l *redirectLog) removeExpiredRecords(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.streams, func(_ string, record redirectRecord) bool {
		return now.Sub(record.redirectedAt) >= computeReloadInterval(media.MaxSegmentDuration)
	})
}

// checkReloads reports whether a redirected player may reload again. Otherwise it returns the streams without a listing since their latest redirect.
func (l *redirectLog) checkReloads() (isPending bool, unlistedStreams []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for stream, record := range l.streams {
		if time.Since(record.redirectedAt) < max(lingerQuietTime, computeReloadInterval(record.targetDuration)) {
			return true, nil
		}
		if !record.listedAt.After(record.redirectedAt) {
			unlistedStreams = append(unlistedStreams, stream)
		}
	}
	return false, unlistedStreams
}

// WaitForMovedPlayers returns once the players that this server has redirected have had time to
// reload their playlists. A move can begin at a segment request, and a player changes its server
// only when its playlist is redirected.
func (s *Service) WaitForMovedPlayers(ctx context.Context) error {
	deadline := time.Now().Add(maxLingerTime)
	for time.Now().Before(deadline) && s.HasReturningPlayers() {
		if !timing.SleepFor(ctx, lingerPollInterval) {
			break
		}
	}
	return ctx.Err()
}

// HasReturningPlayers reports whether this server has redirected a player within lingerQuietTime or within its reload
// interval. ffmpeg and VLC send each playlist request to their first server, so they stop when that exits.
//
// Their playlists come from another server, where the target duration may have risen. So the first false after a
// redirect follows a listing of the stream's window, which takes up to listTimeout.
func (s *Service) HasReturningPlayers() bool {
	isPending, unlistedStreams := s.redirects.checkReloads()
	if len(unlistedStreams) == 0 {
		return isPending
	}
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), listTimeout)
	defer cancel()
	var listings sync.WaitGroup
	for _, stream := range unlistedStreams {
		listings.Go(func() {
			listing, _ := s.options.Window.ListWindow(ctx, cluster.FormatReplicaKey(stream, "")) // After an error, the sessions' own target durations apply.
			var longestDuration time.Duration
			for _, listed := range listing.Segments {
				longestDuration = max(longestDuration, listed.Duration)
			}
			s.redirects.recordListing(stream, startedAt, longestDuration)
		})
	}
	listings.Wait()
	isPending, _ = s.redirects.checkReloads()
	return isPending
}
