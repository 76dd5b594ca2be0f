package validate

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// failoverTarget is the longest time from the start of an upload to its acknowledgement.
const failoverTarget = 3 * time.Second

type uploadID struct {
	stream, broadcast string
	index             uint64
}

// validateContent checks promise 2: numbers, uploads and digests correspond one to one.
func (v *validator) validateContent() {
	type streamNumber struct {
		stream string
		number uint64
	}
	digests, numbers := map[streamNumber]string{}, map[uploadID]uint64{}
	for _, e := range v.Exchanges {
		if !carriesSegment(e) {
			continue
		}
		key := streamNumber{e.Stream, e.Number}
		if digests[key] == "" {
			digests[key] = e.Digest
		}
		v.checkCondition(digests[key] == e.Digest, "one-content/conflict", e, "number %d has digests %s and %s", e.Number, digests[key], e.Digest)
		upload := v.uploads[streamDigest{e.Stream, e.Digest}]
		v.checkCondition(upload != nil, "one-content/never-uploaded", e, "number %d has bytes that nobody uploaded to this stream", e.Number)
		if upload == nil {
			continue
		}
		id := uploadID{e.Stream, upload.Broadcast, upload.Index}
		if numbers[id] == 0 {
			numbers[id] = e.Number
		}
		v.checkCondition(numbers[id] == e.Number, "one-content/retry-renumbered", e, "upload %v has numbers %d and %d", id, numbers[id], e.Number)
	}
	for _, segments := range v.segments {
		for index := 1; index < len(segments); index++ {
			lower, higher := segments[index-1], segments[index]
			if lower.upload == nil || higher.upload == nil {
				continue
			}
			isIndexReversed := lower.upload.Broadcast == higher.upload.Broadcast && lower.upload.Index > higher.upload.Index
			v.checkCondition(!isIndexReversed && lower.upload.StartedAt < higher.availableAt, "order/numbering-reversed", higher.upload,
				"number %d was uploaded before number %d", higher.number, lower.number)
		}
	}
}

// validateUploads checks the statuses of uploads against what was known when they began.
func (v *validator) validateUploads() {
	saved := map[uploadID]*segment{}
	for stream, segments := range v.segments {
		for _, s := range segments {
			if s.upload != nil {
				saved[uploadID{stream, s.upload.Broadcast, s.upload.Index}] = s
			}
		}
	}
	endTimes := map[uploadID]time.Duration{}
	for _, e := range v.Exchanges {
		broadcastID := uploadID{stream: e.Stream, broadcast: e.Broadcast}
		hasEnded := e.Kind == history.KindEnd && e.HasStatus(http.StatusNoContent) ||
			e.Kind == history.KindUpload && (e.Problem == "broadcast-ended" || e.Problem == "broadcast-interrupted")
		if hasEnded && endTimes[broadcastID] == 0 {
			endTimes[broadcastID] = e.FinishedAt
		}
		if e.Problem == "broadcast-interrupted" {
			v.checkCondition(v.hasServerFault(0, e.FinishedAt), "api/false-interruption", e, "no server has failed")
		}
		if e.Kind != history.KindUpload || e.Error != "" || e.Status == http.StatusServiceUnavailable {
			continue
		}
		v.checkCondition(e.Status != http.StatusTooManyRequests, "api/rate-refused", e, "the broadcaster is within its declared bitrate")
		if e.Status == http.StatusOK {
			v.checkCondition(v.hasOtherAttempt(e), "api/first-upload-as-retry", e, "no other request had sent these bytes")
		}
		if endedAt := endTimes[broadcastID]; endedAt > 0 && endedAt < e.StartedAt {
			v.checkCondition(e.Status != http.StatusCreated, "api/saved-after-end", e, "the broadcast ended at %v", endedAt)
		}
		if s := saved[uploadID{e.Stream, e.Broadcast, e.Index}]; s != nil && s.availableAt < e.StartedAt && e.FinishedAt < s.availableAt+windowDuration {
			if s.digest == e.Digest {
				v.checkCondition(e.Status == http.StatusOK, "one-content/retry-unrecognized", e, "these bytes are saved as number %d since %v", s.number, s.availableAt)
			} else {
				v.checkCondition(e.Status == http.StatusConflict, "one-content/conflict-accepted", e, "other bytes are saved as number %d", s.number)
			}
		}
	}
	for _, attempts := range v.groupByClient(history.KindUpload) {
		v.validatePublishing(attempts, saved)
	}
}

// hasOtherAttempt reports whether another request had begun to upload the same bytes when e finished.
func (v *validator) hasOtherAttempt(e *history.Exchange) bool {
	return v.uploads[streamDigest{e.Stream, e.Digest}] != e || slices.ContainsFunc(v.Exchanges, func(other *history.Exchange) bool {
		return other != e && other.Kind == history.KindUpload && other.Digest == e.Digest && other.StartedAt < e.FinishedAt
	})
}

// validatePublishing checks that a running broadcast survives each single fault, with a short delay.
func (v *validator) validatePublishing(attempts []*history.Exchange, saved map[uploadID]*segment) {
	first := slices.MinFunc(attempts, func(a, b *history.Exchange) int { return cmp.Compare(a.StartedAt, b.StartedAt) })
	if duplicate := v.uploads[streamDigest{first.Stream, first.Digest}]; duplicate.StartedAt < first.StartedAt {
		first = duplicate
	}
	previous := saved[uploadID{first.Stream, first.Broadcast, first.Index - 1}]
	if !strings.HasPrefix(attempts[0].Client, "publish-") || previous == nil {
		return
	}
	last := attempts[len(attempts)-1]
	for _, attempt := range attempts {
		if attempt.Canceled || attempt.HasStatus(http.StatusOK, http.StatusCreated, http.StatusConflict) {
			last = attempt
			break
		}
	}
	if last.Canceled || v.hasOutage(first.Stream, first.StartedAt, last.FinishedAt) {
		return
	}
	partitions := v.listFaults(first.StartedAt, last.FinishedAt, history.ScopePartition)
	v.checkExcusable(last.Problem != "broadcast-ended", slices.ContainsFunc(partitions, func(fault history.Fault) bool { return cutsOffHolders(fault, first.Stream) }),
		"isolation/broadcast-ended", last, "number %d of it was saved at %v", previous.number, previous.availableAt)
	if len(partitions) == 0 {
		latency := last.FinishedAt - first.StartedAt
		v.checkCondition(latency <= failoverTarget, "target/upload-latency", last, "answered after %v, expected at most %v", latency, failoverTarget)
	}
}
