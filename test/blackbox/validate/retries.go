package validate

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// validateRetries checks that the retry of a saved upload is answered, and never rejected. Unlike
// validateUploads, it also covers a save that no client had seen when the retry began.
func (v *validator) validateRetries() {
	saved := map[streamDigest]*history.Exchange{} // The first evidence of each save, fetches included.
	for _, e := range v.Exchanges {
		if key := (streamDigest{e.Stream, e.Digest}); carriesSegment(e) && saved[key] == nil {
			saved[key] = e
		}
	}
	for _, e := range v.Exchanges {
		if e.Kind != history.KindUpload || !e.HasStatus(http.StatusConflict) || e.Problem == "stream-busy" {
			continue
		}
		key := streamDigest{e.Stream, e.Digest}
		evidence, upload := saved[key], v.uploads[key]
		isSavedLater := evidence != nil && evidence.FinishedAt >= e.StartedAt && upload.Broadcast == e.Broadcast && upload.Index == e.Index
		v.checkCondition(!isSavedLater, "one-content/retry-unrecognized", e, "a later response shows that this upload is saved")
	}
	for _, attempts := range v.groupByClient(history.KindUpload) {
		first, last := attempts[0], attempts[len(attempts)-1]
		evidence := saved[streamDigest{first.Stream, first.Digest}]
		if strings.HasPrefix(first.Client, "final-") && evidence != nil && last.FinishedAt < evidence.FinishedAt+windowDuration && !v.hasOutage(first.Stream, first.StartedAt, last.FinishedAt) {
			v.checkCondition(last.HasStatus(http.StatusOK, http.StatusConflict), "one-content/retry-unanswered", last,
				"number %d: no answer in %d attempts and %v", evidence.Number, len(attempts), last.FinishedAt-first.StartedAt)
		}
	}
}

// validateBroadcastChanges checks that no broadcast replaces one that has uploaded within twice its segment duration.
func (v *validator) validateBroadcastChanges() {
	for _, segments := range v.segments {
		for index := 1; index < len(segments); index++ {
			replaced, next := segments[index-1].upload, segments[index]
			if replaced == nil || next.upload == nil || replaced.Broadcast == next.upload.Broadcast ||
				v.isDeleteSent(replaced, next.availableAt) || v.hasOutage(replaced.Stream, replaced.StartedAt, next.availableAt) {
				continue
			}
			silence := next.availableAt - replaced.StartedAt
			v.checkCondition(silence >= 2*replaced.SegmentDuration, "api/busy-stream-replaced", next.upload, "broadcast %s uploaded %v before", replaced.Broadcast, silence)
		}
	}
}

// isDeleteSent reports whether a request to end the broadcast of upload began before the instant.
func (v *validator) isDeleteSent(upload *history.Exchange, instant time.Duration) bool {
	return slices.ContainsFunc(v.Exchanges, func(e *history.Exchange) bool {
		return e.Kind == history.KindEnd && e.Stream == upload.Stream && e.Broadcast == upload.Broadcast && e.StartedAt < instant
	})
}
