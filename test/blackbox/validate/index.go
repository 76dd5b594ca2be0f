package validate

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

const (
	windowDuration = 300 * time.Second
	freshnessBound = 6 * time.Second
)

// segment is a number that some client saw acknowledged or delivered.
type segment struct {
	number uint64
	// availableAt is A(s,n) of the promises.
	availableAt time.Duration
	digest      string
	// upload is a request that sent these bytes; nil if there is none.
	upload *history.Exchange
}

type streamDigest struct{ stream, digest string }

type validator struct {
	*history.History
	report   *Report
	segments map[string][]*segment // By stream, ascending by number.
	uploads  map[streamDigest]*history.Exchange
	// admissions holds the first delivery of each new viewer, and each admitting response to an HLS player.
	admissions []*history.Exchange
	// viewerCounts holds the number of viewers with a delivery in each interval of countInterval.
	viewerCounts       []int
	serverViewerCounts map[serverInterval]int
	// refusedConnections holds the instants at which each node refused a connection, ascending.
	refusedConnections map[string][]time.Duration
}

func newValidator(record *history.History) *validator {
	v := &validator{
		History: record, serverViewerCounts: map[serverInterval]int{}, refusedConnections: map[string][]time.Duration{},
		report: &Report{
			EvaluationCounts: map[string]ClientCounts{}, ExcusedCounts: map[string]int{},
			AcknowledgementLags: map[string][]time.Duration{}, DeliveryLags: map[string][]time.Duration{},
		},
		segments: map[string][]*segment{}, uploads: map[streamDigest]*history.Exchange{},
	}
	slices.SortStableFunc(v.Exchanges, func(a, b *history.Exchange) int { return cmp.Compare(a.FinishedAt, b.FinishedAt) })
	v.indexUploads()
	v.countViewers()
	isAdmitted := map[string]bool{}
	for _, e := range v.Exchanges {
		if strings.Contains(e.Error, "connection refused") {
			v.refusedConnections[e.Node] = append(v.refusedConnections[e.Node], e.FinishedAt)
		}
		if e.Kind == history.KindEntry && e.HasStatus(http.StatusOK) {
			v.admissions = append(v.admissions, e)
		}
		if !carriesSegment(e) || e.Kind == history.KindFetch {
			continue
		}
		if index, found := v.searchSegments(e.Stream, e.Number); !found {
			first := &segment{e.Number, e.FinishedAt, e.Digest, v.uploads[streamDigest{e.Stream, e.Digest}]}
			v.segments[e.Stream] = slices.Insert(v.segments[e.Stream], index, first)
		}
		if e.Kind == history.KindLive && !isAdmitted[e.Client] && !e.HasSwitched {
			v.admissions, isAdmitted[e.Client] = append(v.admissions, e), true
		}
	}
	return v
}

// indexUploads finds the first attempt of the upload that may have saved each content. The client package
// moves rejected bytes to another index or broadcast, so that upload is the first acknowledged, else the last.
func (v *validator) indexUploads() {
	outcomes := map[streamDigest]*history.Exchange{}
	for _, e := range v.Exchanges {
		key := streamDigest{e.Stream, e.Digest}
		if e.Kind == history.KindUpload && (outcomes[key] == nil || !carriesSegment(outcomes[key])) {
			outcomes[key] = e
		}
	}
	for _, e := range v.Exchanges {
		key := streamDigest{e.Stream, e.Digest}
		if e.Kind != history.KindUpload || e.Broadcast != outcomes[key].Broadcast || e.Index != outcomes[key].Index {
			continue
		}
		if first := v.uploads[key]; first == nil || e.StartedAt < first.StartedAt {
			v.uploads[key] = e
		}
	}
}

// carriesSegment reports whether the exchange binds a number to a digest.
func carriesSegment(e *history.Exchange) bool {
	return e.Digest != "" && e.HasStatus(http.StatusOK, http.StatusCreated)
}

func (v *validator) searchSegments(stream string, number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(v.segments[stream], number, func(s *segment, number uint64) int { return cmp.Compare(s.number, number) })
}

func (v *validator) findSegment(stream string, number uint64) *segment {
	if index, found := v.searchSegments(stream, number); found {
		return v.segments[stream][index]
	}
	return nil
}

func (v *validator) listSegmentsAbove(stream string, number uint64) []*segment {
	index, _ := v.searchSegments(stream, number+1)
	return v.segments[stream][index:]
}

// measureLag returns for how long, at the instant, a number above position has been available.
func (v *validator) measureLag(stream string, position uint64, instant time.Duration) time.Duration {
	var lag time.Duration
	for _, newer := range v.listSegmentsAbove(stream, position) {
		lag = max(lag, instant-newer.availableAt)
	}
	return lag
}

// continuesContent reports whether b is the upload that follows a. known is false if either is unidentified.
func (v *validator) continuesContent(stream string, a, b uint64) (continues, known bool) {
	first, second := v.findSegment(stream, a), v.findSegment(stream, b)
	if first == nil || second == nil || first.upload == nil || second.upload == nil {
		return false, false
	}
	return first.upload.Broadcast == second.upload.Broadcast && first.upload.Index+1 == second.upload.Index, true
}

// isBroadcastRunning reports whether one broadcast saved a segment before the exchange, and saved
// another whose first upload began after it.
func (v *validator) isBroadcastRunning(e *history.Exchange) bool {
	hasStarted := map[string]bool{}
	for _, s := range v.segments[e.Stream] {
		switch {
		case s.upload == nil:
		case s.availableAt < e.StartedAt:
			hasStarted[s.upload.Broadcast] = true
		case s.upload.StartedAt > e.FinishedAt && hasStarted[s.upload.Broadcast]:
			return true
		}
	}
	return false
}

// groupByClient returns each client's exchanges of the kinds, in the order of their completion.
func (v *validator) groupByClient(kinds ...history.Kind) [][]*history.Exchange {
	groups := map[string][]*history.Exchange{}
	for _, e := range v.Exchanges {
		if slices.Contains(kinds, e.Kind) {
			groups[e.Client] = append(groups[e.Client], e)
		}
	}
	var result [][]*history.Exchange
	for _, client := range slices.Sorted(maps.Keys(groups)) {
		result = append(result, groups[client])
	}
	return result
}
