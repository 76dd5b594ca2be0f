package validate

import (
	"net/http"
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
		v.require(digests[key] == e.Digest, "one-content/conflict", e, "number %d has digests %s and %s", e.Number, digests[key], e.Digest)
		upload := v.uploads[streamDigest{e.Stream, e.Digest}]
		v.require(upload != nil, "one-content/never-uploaded", e, "number %d has bytes that nobody uploaded to this stream", e.Number)
		if upload == nil {
			continue
		}
		id := uploadID{e.Stream, upload.Broadcast, upload.Index}
		if numbers[id] == 0 {
			numbers[id] = e.Number
		}
		v.require(numbers[id] == e.Number, "one-content/retry-renumbered", e, "upload %v has numbers %d and %d", id, numbers[id], e.Number)
	}
	for _, segments := range v.segments {
		for index := 1; index < len(segments); index++ {
			lower, higher := segments[index-1], segments[index]
			if lower.upload == nil || higher.upload == nil {
				continue
			}
			isIndexReversed := lower.upload.Broadcast == higher.upload.Broadcast && lower.upload.Index > higher.upload.Index
			v.require(!isIndexReversed && lower.upload.StartedAt < higher.availableAt, "order/numbering-reversed", higher.upload,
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
	deletedAt := map[uploadID]time.Duration{}
	for _, e := range v.Exchanges {
		broadcastID := uploadID{stream: e.Stream, broadcast: e.Broadcast}
		if e.Kind == history.KindEnd && e.HasStatus(http.StatusNoContent) && deletedAt[broadcastID] == 0 {
			deletedAt[broadcastID] = e.FinishedAt
		}
		if e.Kind != history.KindUpload || e.Error != "" || e.Status == http.StatusServiceUnavailable {
			continue
		}
		v.require(e.Status != http.StatusTooManyRequests, "api/rate-refused", e, "the broadcaster is within its declared bitrate")
		if endedAt := deletedAt[broadcastID]; endedAt > 0 && endedAt < e.StartedAt {
			v.require(e.Status != http.StatusCreated, "api/saved-after-end", e, "the broadcast was deleted at %v", endedAt)
		}
		if s := saved[uploadID{e.Stream, e.Broadcast, e.Index}]; s != nil && s.availableAt < e.StartedAt && e.FinishedAt < s.availableAt+windowDuration {
			if s.digest == e.Digest {
				v.require(e.Status == http.StatusOK, "one-content/retry-unrecognized", e, "these bytes are saved as number %d since %v", s.number, s.availableAt)
			} else {
				v.require(e.Status == http.StatusConflict, "one-content/conflict-accepted", e, "other bytes are saved as number %d", s.number)
			}
		}
	}
	for _, attempts := range v.groupByClient(history.KindUpload) {
		v.validatePublishing(attempts, saved)
	}
}

// validatePublishing checks that a running broadcast survives each single fault, with a short delay.
func (v *validator) validatePublishing(attempts []*history.Exchange, saved map[uploadID]*segment) {
	first := v.uploads[streamDigest{attempts[0].Stream, attempts[0].Digest}]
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
	if last.Canceled || v.hasOutage(first.StartedAt, last.FinishedAt) {
		return
	}
	v.require(last.Problem != "broadcast-ended", "target/broadcast-ended", last, "number %d of it was saved at %v", previous.number, previous.availableAt)
	if len(v.listFaults(first.StartedAt, last.FinishedAt, history.ScopePartition)) == 0 {
		latency := last.FinishedAt - first.StartedAt
		v.require(latency <= failoverTarget, "target/upload-latency", last, "answered after %v, expected at most %v", latency, failoverTarget)
	}
}
