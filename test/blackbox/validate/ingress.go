package validate

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

const (
	// unsavedTime is for how long an ingress holds a part that is not saved, before it closes the connection.
	unsavedTime = 15 * time.Second
	// openTailTime is the end of a killed encoder's input that may be in its buffers, or in a segment that is not yet whole.
	openTailTime = 6 * time.Second
	// maxListedAge leaves a minute of the window for the time from a save to the first fetch.
	maxListedAge = windowDuration - time.Minute
)

// validateIngress checks the streams that are published over RTMP or SRT, frame by frame.
func (v *validator) validateIngress() {
	slices.SortStableFunc(v.IngressEvents, func(a, b *history.IngressEvent) int { return cmp.Compare(a.FinishedAt, b.FinishedAt) })
	firstEvents, latestDeliveries := map[partID]*history.IngressEvent{}, map[string]*history.IngressEvent{}
	frameNumbers := map[streamFrame]uint64{}
	for _, e := range v.IngressEvents {
		id := partID{stream: e.Stream, number: e.Number}
		if e.Kind == history.KindMediaFetch {
			v.validateMediaFetch(e, firstEvents[id])
		}
		if e.Kind == history.KindListing {
			v.validateListing(e, firstEvents)
		}
		if e.Kind == history.KindConnection || e.Kind == history.KindListing || e.Status != http.StatusOK {
			continue
		}
		if firstEvents[id] == nil {
			firstEvents[id] = e
			v.validateFrames(e, frameNumbers)
		}
		v.checkCondition(firstEvents[id].Digest == e.Digest, "ingress/conflict", &e.Exchange, "number %d has two digests", e.Number)
		if e.Kind == history.KindMediaDelivery {
			if previous := latestDeliveries[e.Client]; previous != nil {
				v.validateMediaOrder(previous, e)
			}
			latestDeliveries[e.Client] = e
		}
	}
	for _, e := range v.IngressEvents {
		if e.Kind == history.KindConnection {
			v.validateConnection(e, frameNumbers)
		}
	}
}

type streamFrame struct {
	stream string
	frame  int
}

// validateMediaFetch checks the fetch of a listed number. first is the earliest evidence of its content, or nil.
func (v *validator) validateMediaFetch(e, first *history.IngressEvent) {
	if first == nil || e.FinishedAt < first.FinishedAt+windowDuration {
		isUnanswered := !e.HasStatus(http.StatusNotFound, http.StatusGone)
		v.checkExcusable(e.HasStatus(http.StatusOK), isUnanswered && v.areHoldersUnreachable(e.Stream, e.StartedAt, e.FinishedAt), "ingress/segment-lost", &e.Exchange,
			"the window has listed number %d", e.Number)
	}
}

// validateListing checks that a complete listing or a clip has each segment that a client had between freshnessBound and maxListedAge before.
func (v *validator) validateListing(e *history.IngressEvent, firstEvents map[partID]*history.IngressEvent) {
	var missing []uint64
	for id, first := range firstEvents {
		if id.stream == e.Stream && first.FinishedAt < e.StartedAt-freshnessBound && first.FinishedAt > e.FinishedAt-maxListedAge && !slices.Contains(e.Numbers, id.number) {
			missing = append(missing, id.number)
		}
	}
	v.checkCondition(len(missing) == 0 && slices.IsSorted(e.Numbers), "window/wrong-listing", &e.Exchange, "it lacks %v, or is not sorted", missing)
}

// validateFrames checks that a segment has consecutive frames of the encoder, which no other segment has.
func (v *validator) validateFrames(e *history.IngressEvent, frameNumbers map[streamFrame]uint64) {
	for position, frame := range e.Frames {
		previous := frame - 1
		if position > 0 {
			previous = e.Frames[position-1]
		}
		v.checkExcusable(frame != history.UnknownFrame && frame == previous+1, frame == previous+2 && v.isDroppedByMuxer(e.Stream, previous+1),
			"ingress/wrong-frames", &e.Exchange, "number %d has frame %d after frame %d", e.Number, frame, previous)
		key := streamFrame{e.Stream, frame}
		v.checkCondition(frameNumbers[key] == 0, "ingress/frame-repeated", &e.Exchange, "frame %d is in numbers %d and %d", frame, frameNumbers[key], e.Number)
		frameNumbers[key] = e.Number
	}
}

// isDroppedByMuxer reports whether ffmpeg's HLS muxer could not reach its node at the frame. It then drops that keyframe, and extends its file.
func (v *validator) isDroppedByMuxer(stream string, frame int) bool {
	return slices.ContainsFunc(v.IngressEvents, func(run *history.IngressEvent) bool {
		sentAt := run.HeadersAt + time.Duration(frame-int(run.Index))*history.FrameDuration
		return run.SendsFiles && run.Stream == stream && run.HeadersAt <= sentAt && sentAt <= run.FinishedAt && v.isReceiverFailing(run.Node, sentAt)
	})
}

func (v *validator) validateMediaOrder(previous, e *history.IngressEvent) {
	v.checkCondition(e.Number > previous.Number, "ingress/out-of-order", &e.Exchange, "number %d follows %d", e.Number, previous.Number)
	if len(previous.Frames) > 0 && len(e.Frames) > 0 {
		last, first := previous.Frames[len(previous.Frames)-1], e.Frames[0]
		v.checkCondition(first > last, "ingress/out-of-order", &e.Exchange, "frame %d follows frame %d", first, last)
		v.checkCondition(first <= last+1 || e.Discontinuity, "ingress/unmarked-loss", &e.Exchange, "frame %d of number %d follows frame %d", first, e.Number, last)
	}
}

// validateConnection checks that the ingress has kept the encoder, and that some segment has each of its frames.
func (v *validator) validateConnection(e *history.IngressEvent, frameNumbers map[streamFrame]uint64) {
	// Without etcd no broadcast starts, and the first frames wait for that.
	isStarting := func(instant time.Duration) bool {
		return instant < max(e.StartedAt, e.HeadersAt)+unsavedTime+openTailTime && v.hasFault(e.StartedAt, instant)
	}
	v.checkExcusable(e.Canceled, isStarting(e.FinishedAt) || v.mayStopSaves(e.Stream, e.FinishedAt-unsavedTime, e.FinishedAt), "ingress/disconnected", &e.Exchange, "a holder is running")
	wasMissing := false
	for position := 0; e.HeadersAt > 0; position++ {
		sentAt := e.HeadersAt + time.Duration(position)*history.FrameDuration
		if sentAt > e.FinishedAt-openTailTime {
			return
		}
		frame := int(e.Index) + position
		isMissing := frameNumbers[streamFrame{e.Stream, frame}] == 0
		isExcused := v.mayStopSaves(e.Stream, sentAt, sentAt+openTailTime) || v.isReceiverFailing(e.Node, sentAt) ||
			!e.Canceled && sentAt > e.FinishedAt-unsavedTime-openTailTime ||
			e.FinishedAt < sentAt+unsavedTime+openTailTime && isStarting(sentAt+openTailTime)
		// Consecutive missing frames are one finding.
		v.checkExcusable(!isMissing || wasMissing, isExcused, "ingress/frame-lost", &e.Exchange, "no segment has frame %d, which was sent at %v", frame, sentAt)
		wasMissing = isMissing && !isExcused
	}
}

// isReceiverFailing reports whether the node to which an encoder sends fails before the frame of sentAt is in a whole segment.
func (v *validator) isReceiverFailing(node string, sentAt time.Duration) bool {
	faults := v.listFaults(sentAt, sentAt+openTailTime, history.ScopeTransparent, history.ScopePartition, history.ScopeCluster)
	return slices.ContainsFunc(faults, func(fault history.Fault) bool { return slices.Contains(fault.Nodes, node) })
}

// mayStopSaves reports whether a fault in [from, to] has stopped or cut off both holders of the stream, or one together with etcd.
func (v *validator) mayStopSaves(stream string, from, to time.Duration) bool {
	return v.areHoldersUnreachable(stream, v.findEtcdWaitStart(from, to), to)
}
