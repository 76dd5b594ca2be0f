package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// instant is a Unix time in milliseconds. 0 means never.
type instant int64

func newInstant(at time.Time) instant { return instant(at.UnixMilli()) }

func (i instant) toTime() time.Time { return time.UnixMilli(int64(i)).UTC() }

func (i instant) measureSince(earlier instant) time.Duration {
	return time.Duration(i-earlier) * time.Millisecond
}

func selectEarliest(a, b instant) instant {
	if a == 0 || (b != 0 && b < a) {
		return b
	}
	return a
}

type segmentFlags uint8

const (
	flagHasContent segmentFlags = 1 << iota
	flagAcknowledged
	// flagUnmarked: a viewer received the segment after its predecessor with no discontinuity.
	flagUnmarked
	// flagEnded: a viewer whose last segment was this one received 410.
	flagEnded
)

// uploadID identifies an upload within a stream.
type uploadID struct {
	broadcastHash uint32
	index         uint64
}

// segmentRecord is all that is known about one number of one stream. Records merge in any order.
type segmentRecord struct {
	flags   segmentFlags
	content Content  // Valid with flagHasContent.
	upload  uploadID // Valid with flagAcknowledged.
	// availableAt is the earliest acknowledgement or delivery.
	availableAt instant
	// newestUntil is the end of the last ordinary wait for a higher number. See Viewer.observeNewest.
	newestUntil instant
	witnessID   uint64 // That viewer.
	// joinedAt is the latest instant at which a join with this first body allows no higher number to be available.
	joinedAt instant
	// encodedAt is when the encoder had the segment.
	encodedAt instant
	// partContent is the highest part that a client has had, or 0. partAt is its earliest acknowledgement or delivery.
	partContent Content
	partAt      instant
	// offlineAt is the earliest 404 for a viewer whose last segment was this one.
	offlineAt instant
}

type streamRecord struct {
	segments       map[uint64]*segmentRecord
	failedFetches  []Fetch
	offlineAnswers []offlineAnswer
	waits          map[waitKey]Violation
	skips          map[skipKey]finding
}

func (s *streamRecord) listNumbers() []uint64 { return slices.Sorted(maps.Keys(s.segments)) }

// Totals counts the checked events.
type Totals struct {
	DeliveryCount        int64 `json:"delivery_count"`
	AcknowledgementCount int64 `json:"acknowledgement_count"`
	FetchCount           int64 `json:"fetch_count"`
	// SkippedSegmentCount includes the skips that a fault or a slow link excuses.
	SkippedSegmentCount int64 `json:"skipped_segment_count"`
	// OfflineAnswerCount counts the 404s for viewers and the 410s for joins. OfflineBeforeSaveCount of them preceded their stream's first save.
	OfflineAnswerCount     int64 `json:"offline_answer_count"`
	OfflineBeforeSaveCount int64 `json:"offline_before_save_count"`
	// MaxLag is the longest time for which a served viewer did not know of an available segment.
	MaxLag time.Duration `json:"max_lag_ns"`
	// MaxEncoderLag is MaxLag on adequate links, from the instant at which the encoder had the segment.
	MaxEncoderLag time.Duration `json:"max_encoder_lag_ns"`
}

// findingKey groups failures by second and scope, because the faults are known only at the merge.
type findingKey struct {
	Clause Clause
	Second int64
	Scope  scope
	// IsStaleRefusal is true for a drop by 503 stale-replica.
	IsStaleRefusal bool
}

func compareFindingKeys(a, b findingKey) int {
	return cmp.Or(cmp.Compare(a.Second, b.Second), cmp.Compare(a.Clause, b.Clause), compareScopes(a.Scope, b.Scope))
}

type finding struct {
	Count  int
	Sample Violation
}

type regionSecond struct {
	Region int
	Second int64
}

// refusalStreak is an interval in which a displaced viewer received only refusals for capacity.
type refusalStreak struct {
	Region                  int
	FirstSecond, LastSecond int64
}

// aggregates is the part of the state that does not belong to one stream.
type aggregates struct {
	Totals         Totals
	Findings       map[findingKey]finding
	JoinCounts     map[regionSecond]int // Admitted new viewers.
	RefusalStreaks map[refusalStreak]int
	Waits          []wait
	// suspectCounts is the next result of Recorder.TakeSuspectCounts.
	suspectCounts map[Clause]int
}

func newAggregates() aggregates {
	return aggregates{
		Findings:       make(map[findingKey]finding),
		JoinCounts:     make(map[regionSecond]int),
		RefusalStreaks: make(map[refusalStreak]int),
		suspectCounts:  make(map[Clause]int),
	}
}

// reportViolation reports a failure that depends on its stream alone.
func (a *aggregates) reportViolation(violation Violation, format string, arguments ...any) {
	a.reportFinding(findingKey{Scope: scope{Stream: violation.Stream}}, violation, format, arguments...)
}

// reportFinding takes the clause and the second of key from violation.
func (a *aggregates) reportFinding(key findingKey, violation Violation, format string, arguments ...any) {
	key.Clause, key.Second = violation.Clause, violation.At.Unix()
	a.suspectCounts[key.Clause]++
	if a.Findings[key].Count == 0 {
		violation.Detail = fmt.Sprintf(format, arguments...)
	}
	a.addFinding(key, finding{Count: 1, Sample: violation})
}

func (a *aggregates) addFinding(key findingKey, added finding) {
	existing := a.Findings[key]
	if added.Count += existing.Count; existing.Sample.Detail != "" {
		added.Sample = existing.Sample
	}
	a.Findings[key] = added
}

// replaceStreak moves one viewer from previous, which is zero for a new streak, to extended.
func (a *aggregates) replaceStreak(previous, extended refusalStreak) {
	if a.RefusalStreaks[previous]--; a.RefusalStreaks[previous] <= 0 {
		delete(a.RefusalStreaks, previous)
	}
	a.RefusalStreaks[extended]++
}

func (a *aggregates) mergeAggregates(other aggregates) {
	a.Totals.DeliveryCount += other.Totals.DeliveryCount
	a.Totals.AcknowledgementCount += other.Totals.AcknowledgementCount
	a.Totals.FetchCount += other.Totals.FetchCount
	a.Totals.SkippedSegmentCount += other.Totals.SkippedSegmentCount
	a.Totals.OfflineAnswerCount += other.Totals.OfflineAnswerCount
	a.Totals.OfflineBeforeSaveCount += other.Totals.OfflineBeforeSaveCount
	a.Totals.MaxLag = max(a.Totals.MaxLag, other.Totals.MaxLag)
	a.Totals.MaxEncoderLag = max(a.Totals.MaxEncoderLag, other.Totals.MaxEncoderLag)
	a.Waits = append(a.Waits, other.Waits...)
	for key, added := range other.Findings {
		a.addFinding(key, added)
	}
	for key, count := range other.JoinCounts {
		a.JoinCounts[key] += count
	}
	for key, count := range other.RefusalStreaks {
		a.RefusalStreaks[key] += count
	}
}

// state is a mergeable summary of a history.
type state struct {
	aggregates
	streams map[string]*streamRecord
}

func newState() *state {
	return &state{aggregates: newAggregates(), streams: make(map[string]*streamRecord)}
}

func (s *state) ensureStream(name string) *streamRecord {
	stream := s.streams[name]
	if stream == nil {
		stream = &streamRecord{segments: make(map[uint64]*segmentRecord)}
		s.streams[name] = stream
	}
	return stream
}

func (s *state) addFailedFetch(fetch Fetch) {
	stream := s.ensureStream(fetch.Stream)
	stream.failedFetches = append(stream.failedFetches, fetch)
}

// mergeSegment returns the merged record.
func (s *state) mergeSegment(name string, number uint64, added segmentRecord) *segmentRecord {
	stream := s.ensureStream(name)
	record := stream.segments[number]
	if record == nil {
		record = new(segmentRecord)
		stream.segments[number] = record
	}
	s.validateOneContent(name, number, record, &added)
	s.mergeParts(name, number, record, &added)
	if record.flags&flagHasContent == 0 {
		record.content = added.content
	}
	if record.flags&flagAcknowledged == 0 {
		record.upload = added.upload
	}
	record.flags |= added.flags
	record.availableAt = selectEarliest(record.availableAt, added.availableAt)
	record.joinedAt = max(record.joinedAt, added.joinedAt)
	record.encodedAt = selectEarliest(record.encodedAt, added.encodedAt)
	record.offlineAt = selectEarliest(record.offlineAt, added.offlineAt)
	if added.newestUntil > record.newestUntil {
		record.newestUntil, record.witnessID = added.newestUntil, added.witnessID
	}
	return record
}
