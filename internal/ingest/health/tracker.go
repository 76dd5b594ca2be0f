// Package health records the outcomes of each stream's uploads on one node, and merges the reports of
// several nodes. The owner records saves, and the node that answers the client records rejections.
package health

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// bucketDuration is the resolution at which counts expire, and the least time between two log lines of a stream.
	bucketDuration = 30 * time.Second
	// maxUnsavedStreams bounds the entries that a client without a key can create.
	maxUnsavedStreams = 1000
	maxLogRate        = 1
	maxLogBurst       = 20
	// bitrateDecay is the weight of the earlier segments at each save.
	bitrateDecay = 0.8
)

// HLSBroadcastPrefix starts the IDs of ffmpeg's broadcasts, whose first index can be any.
const HLSBroadcastPrefix = "hls-"

// Tracker holds the last segment.WindowDuration. A nil Tracker records nothing.
type Tracker struct {
	self       cluster.NodeID
	logger     *slog.Logger
	logLimiter *rate.Limiter

	mu           sync.Mutex // Guards the fields below, and those of each entry.
	entries      map[string]*entry
	unsavedCount int // At least the number of entries without a save.
	sweptAt      time.Time
}

type entry struct {
	newest metadata.EntryHeader
	media  *api.MediaHealth // Immutable.
	// tookOverAt is the latest save that has followed one of another server.
	tookOverAt time.Time
	savedAt    time.Time
	bitrate    bitrateMeter
	renditions *renditionSet // nil in a broadcast without them.
	rejection  api.UploadRejection
	rejectedAt time.Time
	droppedAt  time.Time
	failures   []failureBucket // Ascending by time.
	// inputWarning is the latest one of the publisher.
	inputWarning string
	warnedAt     time.Time
}

// bitrateMeter averages the latest segments.
type bitrateMeter struct{ bits, seconds float64 }

func (m *bitrateMeter) addSegment(size int, duration time.Duration) {
	m.bits, m.seconds = m.bits*bitrateDecay+float64(8*size), m.seconds*bitrateDecay+duration.Seconds()
}

func (m *bitrateMeter) getBitrate() int64 {
	return int64(math.Round(m.bits / max(m.seconds, time.Nanosecond.Seconds())))
}

type failureBucket struct {
	startedAt                   time.Time
	droppedCount, rejectedCount uint64
}

// NewTracker returns the empty Tracker of the node self.
func NewTracker(self cluster.NodeID, logger *slog.Logger) *Tracker {
	return &Tracker{self: self, logger: logger, logLimiter: rate.NewLimiter(maxLogRate, maxLogBurst), entries: make(map[string]*entry)}
}

// RecordSave records a new segment. epochTail is the newest segment before its epoch, which another server may have saved.
// The encoder has not used the unusedIndexCount indexes below that of saved.
func (t *Tracker) RecordSave(stream string, saved, epochTail metadata.EntryHeader, unusedIndexCount uint64) {
	if t == nil {
		return
	}
	var droppedCount uint64
	isFirstDrop := false
	t.updateEntry(stream, true, func(e *entry, now time.Time) {
		previous := e.newest
		if epochTail.Number > previous.Number {
			previous, e.tookOverAt = epochTail, now
		}
		if saved.Number < previous.Number {
			return
		}
		// Each saved upload takes one number. After a jump of the numbers, the count is unknown.
		if expectedIndex := previous.Index + saved.Number - previous.Number + unusedIndexCount; saved.BroadcastID == previous.BroadcastID && saved.Index > expectedIndex {
			bucket := e.openBucket(now)
			droppedCount, isFirstDrop = saved.Index-expectedIndex, bucket.droppedCount == 0
			bucket.droppedCount += droppedCount
			e.droppedAt = now
		}
		e.newest, e.savedAt = saved, now
		if saved.BroadcastID != previous.BroadcastID && e.renditions != nil && !e.renditions.hasReached(saved.Number) {
			e.renditions = nil
		}
		e.bitrate.addSegment(saved.Size, saved.Duration)
	})
	if isFirstDrop && t.logLimiter.Allow() {
		t.logger.Warn("uploads dropped", "stream", stream, "upload_count", droppedCount, "next_index", saved.Index)
	}
}

// RecordBroadcastStart counts the indexes below that of saved, the first segment of its broadcast. It must precede RecordSave.
func (t *Tracker) RecordBroadcastStart(stream string, saved metadata.EntryHeader) {
	if t == nil || saved.Index == 0 || strings.HasPrefix(saved.BroadcastID, HLSBroadcastPrefix) {
		return
	}
	t.updateEntry(stream, true, func(e *entry, now time.Time) {
		if saved.Number > e.newest.Number { // A repeated request reports its segment again.
			e.openBucket(now).droppedCount += saved.Index
			e.droppedAt = now
		}
	})
}

// RecordRejection records that request is answered with cause, as by api.WriteError, if it is an upload.
func (t *Tracker) RecordRejection(request *http.Request, cause error) {
	stream, err := api.GetStreamName(request)
	if t == nil || err != nil || request.Method != http.MethodPut && request.Method != http.MethodPost {
		return
	}
	problem, isProblem := errors.AsType[*api.Problem](cause)
	if !isProblem {
		problem = api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable, "%v", cause)
	}
	if problem.Type == api.ProblemStreamBusy && request.Header.Get(api.HeaderWaiting) == "true" {
		return // The refusal is not final: each reconnect waits until its predecessor is silent.
	}
	rejection := api.UploadRejection{Node: string(t.self), Status: problem.Status, Type: problem.Type, Detail: fmt.Sprintf("%.300s", problem.Detail)}
	isFirstRejection := false
	t.updateEntry(stream, false, func(e *entry, now time.Time) {
		bucket := e.openBucket(now)
		bucket.rejectedCount++
		e.rejection, e.rejectedAt, isFirstRejection = rejection, now, bucket.rejectedCount == 1
	})
	if isFirstRejection && t.logLimiter.Allow() {
		t.logger.Warn("upload rejected", "stream", stream, "status", rejection.Status, "detail", rejection.Detail)
	}
}

// updateEntry calls update with t.mu held, unless that needs an entry beyond maxUnsavedStreams.
func (t *Tracker) updateEntry(stream string, isSave bool, update func(e *entry, now time.Time)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if now.Sub(t.sweptAt) > bucketDuration {
		t.removeExpired(now)
	}
	if t.entries[stream] == nil {
		if !isSave {
			if t.unsavedCount >= maxUnsavedStreams {
				return
			}
			t.unsavedCount++
		}
		t.entries[strings.Clone(stream)] = &entry{} // The name may be a part of a long request.
	}
	update(t.entries[stream], now)
}

// removeExpired requires t.mu.
func (t *Tracker) removeExpired(now time.Time) {
	t.sweptAt, t.unsavedCount = now, 0
	maps.DeleteFunc(t.entries, func(_ string, e *entry) bool {
		for len(e.failures) > 0 && now.Sub(e.failures[0].startedAt) > segment.WindowDuration {
			e.failures = e.failures[1:]
		}
		if e.savedAt.IsZero() && len(e.failures) > 0 {
			t.unsavedCount++
		}
		if now.Sub(e.warnedAt) > segment.WindowDuration {
			e.inputWarning = ""
		}
		return len(e.failures) == 0 && e.inputWarning == "" && now.Sub(e.savedAt) > segment.WindowDuration
	})
}

func (e *entry) openBucket(now time.Time) *failureBucket {
	if len(e.failures) == 0 || now.Sub(e.failures[len(e.failures)-1].startedAt) >= bucketDuration {
		e.failures = append(e.failures, failureBucket{startedAt: now})
	}
	return &e.failures[len(e.failures)-1]
}
