package delivery

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// Only the direct successor of a viewer's last segment is streamed, and only while the viewer keeps up. Joins, backlogs,
// markers and slow links get whole segments, so a streamed response needs only its deadline from package selection.

// partsQuery is api.QueryParts and api.QueryOffset.
type partsQuery struct {
	isEnabled bool
	// mayEndEarly is true if the request has both parameters.
	mayEndEarly bool
	offset      int
}

// continuesAfter reports whether a response from b repeats no byte of one that has ended at end.
func (b bytePosition) continuesAfter(end bytePosition) bool {
	return b.number == end.number && b.offset >= end.offset
}

// streamedBody is the state of a response that is written as the parts of its segment arrive.
type streamedBody struct {
	// bytePosition is what the viewer has or was sent. Its number is 0 in any other response.
	bytePosition
	hasBegun bool
	// writtenAt is the latest write, or the arrival of the request.
	writtenAt time.Time
	// isRefused is true if the request cannot have a chunked body, or its slot has no credit for the repeat of a part.
	isRefused bool
}

// mayStream reports whether the viewer's next segment may be a streamed response, once it has bytes.
func (p *poll) mayStream(proven provenSnapshot, switchAt time.Time) bool {
	newest := proven.GetNewest()
	switch {
	case !p.parts.isEnabled, p.isFirst, p.streamed.isRefused, p.minAfter > p.after, newest == nil:
		return false
	case !switchAt.IsZero() && (!p.parts.mayEndEarly || time.Until(switchAt) <= timeouts.PathAllowance):
		return false
	case p.parts.offset == 0 && p.service.options.IsSaturated(): // A whole segment costs less CPU time.
		return false
	}
	return p.progress.estimate.Size == 0 || p.progress.estimate.PredictTransferTime(len(newest.Body)) < newest.Duration
}

// chooseParts reports whether the response is a streamed one, and then claims its segment. It requires mayStream.
func (p *poll) chooseParts(proven provenSnapshot) bool {
	if whole := findSegment(proven.Snapshot, p.after+1); whole != nil {
		p.parts.offset = p.getOffset(&whole.Info)
	} else if proven.Open != nil && proven.Open.GetNumber() == p.after+1 {
		p.parts.offset = p.getOffset(&proven.Open.Info)
	} else {
		return false
	}
	start, availableBytes := bytePosition{p.after + 1, p.parts.offset}, 0
	if whole := findSegment(proven.Snapshot, start.number); whole != nil {
		// Without an offset, or near its deadline, the segment is an ordinary body.
		availableBytes = len(whole.Body) - start.offset
		if start.offset == 0 || availableBytes < 0 || availableBytes > p.getMaxLiveBytes() ||
			time.Since(whole.SavedAt)+p.progress.estimate.PredictTransferTime(availableBytes) > timeouts.OwedAge-timeouts.PathAllowance {
			return false
		}
	} else if proven.Ended || proven.Open.Size <= start.offset {
		return false
	} else if part, _ := proven.Open.FindBytes(start.offset); len(part) > p.getMaxLiveBytes() {
		return false
	}
	p.slot.applyUpdate(func(served *slot) {
		isContinuation := start.continuesAfter(served.streamedUntil)
		p.streamed.isRefused = !served.isValid() || !isContinuation && !served.history.ClaimSegment(time.Now(), start.number)
		if !p.streamed.isRefused {
			served.streamedUntil, served.replayedUntil = bytePosition{}, time.Time{}
			p.streamed = streamedBody{bytePosition: start, writtenAt: p.receivedAt}
		}
	})
	p.body = proven.GetNewest() // RecordTransfer needs a typical segment.
	return !p.streamed.isRefused
}

// awaitsParts reports whether the next change of the open segment may give the viewer bytes. It requires mayStream.
func (p *poll) awaitsParts(proven provenSnapshot) bool {
	return !p.streamed.isRefused && proven.GetNewest().Number <= p.after && proven.Open.GetNumber() <= p.after+1
}

// getHeaderDeadline returns when the response must have begun. After a streamed one, the viewer soon suspects an unresponsive server.
func (p *poll) getHeaderDeadline() time.Time {
	if p.parts.mayEndEarly && p.progress.followsStreamed {
		return p.receivedAt.Add(timeouts.PartHoldTime)
	}
	return p.getHoldDeadline()
}

// waitForCapacityUntil is waitForCapacity for a viewer that must hear from this server by responseDeadline. isLate is true if
// neither spare capacity nor the viewer's reserved rate has covered size bytes by then.
func (p *poll) waitForCapacityUntil(
	ctx context.Context, size int, rateBps int64, limit, responseDeadline time.Time,
) (maySend, isLate bool) {
	var readyAt time.Time
	p.slot.applyUpdate(func(served *slot) { readyAt = served.allowance.GetReadyTime() })
	if !p.parts.mayEndEarly || !timing.GetEarlier(readyAt, limit).After(timing.GetLater(responseDeadline, time.Now())) {
		return p.waitForCapacity(ctx, size, rateBps, limit), false
	}
	if p.service.options.Scheduler.AcquireGrant(ctx, egress.ClassCatchUp, size, responseDeadline) != nil {
		return false, true
	}
	p.grantedBytes = size
	return true, false
}

// findSegment returns nil for a gap too.
func findSegment(snapshot *replica.Snapshot, number uint64) *segment.Segment {
	for _, retained := range snapshot.Segments {
		if retained.Number == number && !retained.IsGap {
			return retained
		}
	}
	return nil
}

// streamParts writes the bytes that the replica has. It returns a wait with Changed unless the response has ended.
func (p *poll) streamParts(ctx context.Context, writer http.ResponseWriter) (wait egress.Wait) {
	for body, source := &p.streamed, p.audience.replica; ; {
		currentAt, snapshot := source.GetCurrentAt(), source.GetSnapshot()
		snapshot, err := p.selectRendition(ctx, snapshot)
		if err != nil {
			return p.endEarly(writer)
		}
		whole, open := findSegment(snapshot, body.number), snapshot.Open
		if whole == nil && body.hasBegun {
			whole = p.fetchOvertakenSegment(ctx, snapshot)
		}
		endAt := p.computeStreamingEnd(currentAt)
		var info segment.Info
		var pending []byte
		switch {
		case ctx.Err() != nil:
			panic(http.ErrAbortHandler)
		case body.hasBegun && !p.mayContinue():
			return p.endEarly(writer)
		case whole != nil && body.offset <= len(whole.Body):
			info, pending = whole.Info, whole.Body[body.offset:]
		case open.GetNumber() != body.number, snapshot.Ended, body.hasBegun && !time.Now().Before(endAt):
			return p.endEarly(writer)
		case body.offset < open.Size:
			info = open.Info
			pending, _ = open.FindBytes(body.offset)
		case !body.hasBegun, p.parts.mayEndEarly && time.Since(body.writtenAt) >= timeouts.PartHoldTime:
			return p.endEarly(writer)
		default:
			return p.planPartWait(snapshot, endAt)
		}
		if len(pending) > p.getMaxLiveBytes() {
			return p.endEarly(writer)
		}
		responseDeadline := p.getHeaderDeadline()
		if body.hasBegun {
			responseDeadline = body.writtenAt.Add(timeouts.PartHoldTime)
		}
		if maySend, isLate := p.waitForCapacityUntil(ctx, len(pending), snapshot.Location.BitrateBps,
			time.Now().Add(timeouts.HoldTime), responseDeadline); isLate {
			return p.endEarly(writer)
		} else if !maySend {
			p.grantedBytes = 0
			continue
		}
		if err := p.writePart(ctx, writer, info, whole, pending); err != nil && ctx.Err() == nil {
			// The error is sticky, so the response gets no last chunk. The watch resets the connection.
			p.service.metrics.failedDeliveries.Inc()
			p.watchBody(ctx, body.offset-p.parts.offset, time.Now(), streamedObserver{p})
			return wait
		} else if err == nil && whole != nil {
			writer.Header()[http.TrailerPrefix+api.HeaderDigest] = []string{api.FormatDigest(whole.Digest)}
			p.slot.applyUpdate(func(served *slot) { served.streamedUntil = body.bytePosition })
			p.service.metrics.deliveries.Inc()
			p.service.metrics.streamedResponses.WithLabelValues("whole").Inc()
			return wait
		}
	}
}

// fetchOvertakenSegment returns the streamed segment, which snapshot lacks, if a later one shows that it is whole, or else nil.
func (p *poll) fetchOvertakenSegment(ctx context.Context, snapshot *replica.Snapshot) *segment.Segment {
	number := p.streamed.number
	if newest := snapshot.GetNewest(); newest == nil || newest.Number <= number || findOldestAbove(snapshot, number).PreviousNumber < number {
		return nil
	}
	deadline := time.Now().Add(timeouts.HoldTime)
	if p.parts.mayEndEarly {
		deadline = p.streamed.writtenAt.Add(timeouts.PartHoldTime)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	whole, _ := p.audience.replica.FetchRendition(ctx, p.getSelector(), number) // After an error, the response ends early.
	return whole
}

// computeStreamingEnd returns when the response ends unless its segment is whole.
func (p *poll) computeStreamingEnd(currentAt time.Time) time.Time {
	releaseAge, isEarlyRelease := p.getReleaseAge(time.Since(currentAt))
	endAt := currentAt.Add(releaseAge)
	if isEarlyRelease { // Only the next request can be redirected.
		endAt = time.Now()
	}
	if !p.parts.mayEndEarly {
		return endAt
	}
	if notice := p.GetRaidNotice(); notice.To != "" && notice != p.progress.dueRaid {
		endAt = timing.GetEarlier(endAt, notice.SwitchAt.Add(-timeouts.PathAllowance))
	}
	return timing.GetEarlier(endAt, p.receivedAt.Add(timeouts.MaxStreamingTime))
}

// mayContinue repeats the checks that admitted the request, because a streamed response can last for a long segment.
func (p *poll) mayContinue() (isValid bool) {
	p.slot.applyUpdate(func(served *slot) { isValid = served.isValid() })
	return isValid && p.service.options.MayContinueResponse(p.Stream, p.signature)
}

func (p *poll) planPartWait(snapshot *replica.Snapshot, endAt time.Time) egress.Wait {
	// After a wait of PartHoldTime for its grant, a part starts whatever the load.
	wakeAt := p.streamed.writtenAt.Add(timeouts.PartHoldTime)
	if time.Until(wakeAt) <= 0 {
		wakeAt = time.Now().Add(timeouts.PartHoldTime)
	}
	wait := egress.Wait{Changed: snapshot.PartsChanged, Deadline: timing.GetEarlier(wakeAt, endAt), NeedsGrant: true}
	p.slot.applyUpdate(func(served *slot) {
		wait.GrantFrom, wait.MaxGrantBytes = served.allowance.GetReadyTime(), served.getMaxLiveBytes()
	})
	return wait
}

// writePart sends pending, which continues the body. whole is nil unless pending completes the segment.
func (p *poll) writePart(ctx context.Context, writer http.ResponseWriter, info segment.Info, whole *segment.Segment, pending []byte) error {
	body := &p.streamed
	transfer := egress.Transfer{
		Class: egress.ClassLive, Deadline: body.writtenAt.Add(timeouts.PartHoldTime), GrantedBytes: p.grantedBytes,
		IsPart: true, WriteDeadline: time.Now().Add(timeouts.BodyDeadline),
	}
	if !body.hasBegun && (p.isResume() || p.skipsHold) {
		transfer.FlushAt = p.receivedAt
	}
	if !body.hasBegun || whole != nil {
		chunkDeadline := transfer.Deadline
		transfer.PrepareHeaders = func(time.Time) time.Time {
			if !body.hasBegun {
				p.setStreamedHeaders(writer.Header(), info, whole != nil)
				httpserver.MarkBodyStart(ctx)
			}
			if whole != nil {
				p.recordShortSegment(whole)
				p.service.metrics.segmentAge.Observe(time.Since(whole.SavedAt).Seconds())
				deadline := selection.ComputeStreamedDeadline(whole.SavedAt, time.Now(), p.estimateNewPathRoundTrip())
				p.body = whole
				p.watchBody(ctx, len(whole.Body)-p.parts.offset, deadline, streamedObserver{p})
			}
			return chunkDeadline
		}
	}
	err := p.service.options.Scheduler.WriteTransfer(ctx, writer, transfer, pending)
	if err == nil {
		p.recordVideo(len(pending))
	}
	body.hasBegun, body.offset, body.writtenAt, p.grantedBytes = true, body.offset+len(pending), time.Now(), 0
	return err
}

func (p *poll) setStreamedHeaders(header http.Header, info segment.Info, isWhole bool) {
	api.SetSegmentHeaders(header, info)
	if !isWhole {
		delete(header, api.HeaderDigest)
		header["Trailer"] = []string{api.HeaderDigest}
	}
	header[api.HeaderServer], header[api.HeaderOffset] = p.service.serverValue, []string{strconv.Itoa(p.parts.offset)}
	if p.isDiscontinuous(&info) {
		header[api.HeaderDiscontinuity] = []string{"1"}
	}
	p.commitResponse(header, &info)
	p.slot.applyUpdate(func(served *slot) { served.followsStreamed = true })
}

// endEarly ends a response whose segment is not whole. A viewer that could take it for whole loses its connection.
func (p *poll) endEarly(writer http.ResponseWriter) (wait egress.Wait) {
	p.slot.applyUpdate(func(served *slot) { served.streamedUntil = p.streamed.bytePosition })
	switch {
	case !p.streamed.hasBegun: // The replica has changed since chooseParts, or the link is full.
		p.writeNoContent(writer)
	case p.parts.mayEndEarly:
		p.service.metrics.streamedResponses.WithLabelValues("early").Inc()
	default:
		p.service.metrics.streamedResponses.WithLabelValues("aborted").Inc()
		panic(http.ErrAbortHandler)
	}
	return wait
}

// streamedObserver keeps only a measurement that shows a link below the stream's rate. Any other is mostly the round trip of each part.
type streamedObserver struct{ *poll }

// RecordTransfer implements httpserver.BodyObserver.
func (o streamedObserver) RecordTransfer(receivedBytes int, transferTime time.Duration, isIncomplete bool) {
	if isIncomplete || transferTime > o.body.Duration+timeouts.PathAllowance {
		o.poll.RecordTransfer(receivedBytes, transferTime, isIncomplete)
	}
}
