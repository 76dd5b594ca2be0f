package validate

import (
	"net/http"
	"strings"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// maxSaveTime is the longest save of a running broadcast without a fault. It is also the longest time by
// which a stream may trail History.ControlStream.
const maxSaveTime = time.Second

// validateIsolation checks promise 6, and collects the times from the encoder.
func (v *validator) validateIsolation() {
	calls := map[streamDigest]*history.Exchange{}
	for _, e := range v.Exchanges {
		if e.Kind == history.KindPublishCall {
			calls[streamDigest{e.Stream, e.Digest}] = e
		} else if e.Kind == history.KindUpload && carriesSegment(e) {
			v.validateSaveTime(e)
		}
	}
	type controlKey struct {
		kind  history.Kind
		index uint64
	}
	controlLags := map[controlKey]time.Duration{}
	var compared []*history.Exchange
	for _, e := range v.Exchanges {
		call := calls[streamDigest{e.Stream, e.Digest}]
		switch {
		case call == nil:
			continue
		case e.Kind == history.KindUpload && e.HasStatus(http.StatusCreated):
			v.report.AcknowledgementLags[e.Stream] = append(v.report.AcknowledgementLags[e.Stream], e.FinishedAt-call.StartedAt)
		case e.Kind == history.KindLive && e.HasStatus(http.StatusOK) && e.LinkRatio == 0 && e.After > 0 && !e.Pauses:
			v.report.DeliveryLags[e.Stream] = append(v.report.DeliveryLags[e.Stream], e.FinishedAt-call.StartedAt)
		default:
			continue
		}
		if key := (controlKey{e.Kind, call.Index}); e.Stream == v.ControlStream {
			controlLags[key] = max(controlLags[key], e.FinishedAt-call.StartedAt)
		} else {
			compared = append(compared, e)
		}
	}
	for _, e := range compared {
		call := calls[streamDigest{e.Stream, e.Digest}]
		if controlLag, found := controlLags[controlKey{e.Kind, call.Index}]; found {
			lag := e.FinishedAt - call.StartedAt
			v.checkCondition(lag <= controlLag+maxSaveTime, "isolation/behind-control", e,
				"the %s of encoder index %d ended after %v, and on the control stream after %v", e.Kind, call.Index, lag, controlLag)
		}
	}
}

// validateSaveTime measures from the first attempt of the upload, so that a retry hides no delay.
func (v *validator) validateSaveTime(e *history.Exchange) {
	previous := v.findSegment(e.Stream, e.Number-1)
	if !strings.HasPrefix(e.Client, "publish-") || previous == nil || previous.upload == nil || previous.upload.Broadcast != e.Broadcast {
		return
	}
	first := v.uploads[streamDigest{e.Stream, e.Digest}]
	saveTime := e.FinishedAt - first.StartedAt
	isForwarderFailing := v.isNodeFailing(first.Node, first.StartedAt, e.FinishedAt) || v.isNodeFailing(e.Node, e.StartedAt, e.FinishedAt)
	waitedForStart := saveTime > maxSaveTime && v.hasWaitedForBroadcastStart(first, e)
	v.checkExcusable(saveTime <= maxSaveTime, isForwarderFailing || waitedForStart || v.hasUpstreamFault(e.Stream, "", first.StartedAt, e.FinishedAt),
		"isolation/save-delayed", e, "acknowledged after %v, expected at most %v", saveTime, maxSaveTime)
}

// hasWaitedForBroadcastStart reports whether the first attempt began during a fault, before its broadcast had
// an acknowledgement, and e followed that within maxSaveTime. Without etcd, a new broadcast waits.
func (v *validator) hasWaitedForBroadcastStart(first, e *history.Exchange) bool {
	for _, saved := range v.segments[e.Stream] {
		if saved.upload != nil && saved.upload.Broadcast == e.Broadcast {
			return first.StartedAt < saved.availableAt && v.hasFault(first.StartedAt, first.StartedAt) && e.FinishedAt-saved.availableAt <= maxSaveTime
		}
	}
	return false
}
