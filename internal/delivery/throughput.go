package delivery

import (
	"net/http"
	"net/netip"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

// loadProgress updates the slot's throughput estimate with the client's report, and copies the result to the
// poll and to the claims of its next token. It refuses the request that follows a lost body on a link without headroom.
func (p *poll) loadProgress() error {
	p.slot.mu.Lock()
	previous := p.slot.estimate
	switch progress := &p.slot.viewerProgress; {
	case p.report.Size > 0 && p.acceptsMeasurement(progress.estimate):
		progress.setEstimate(selection.Estimate(p.report))
	case progress.history.GetHighestNumber() == 0 && progress.estimate.Size == 0 && !progress.isRefused && p.after > 0:
		progress.estimate = selection.Estimate{Time: p.claims.TransferTime, Size: p.claims.TransferBytes}
	}
	p.progress = p.slot.viewerProgress
	p.slot.lostKeys, p.slot.followsStreamed = nil, false // Both concern only the next request.
	p.slot.mu.Unlock()
	p.claims.TransferTime, p.claims.TransferBytes = p.progress.estimate.Time, p.progress.estimate.Size
	p.isFirst = p.after == 0 || p.Token == "" || p.progress.isRefused || p.skipsBacklog
	newest := p.audience.replica.GetSnapshot().GetNewest()
	hasLostBody := newest != nil && p.after < p.progress.history.GetHighestNumber() &&
		!(bytePosition{p.after + 1, p.parts.offset}).continuesAfter(p.progress.streamedUntil) &&
		!p.progress.isRefused && !p.isSwitch() && !p.hasLoweredRendition
	// A part of a body can arrive in one burst, so its measurement does not outweigh the previous one.
	if hasLostBody && (!previous.HasHeadroom(describeSegment(newest)) || !p.progress.estimate.HasHeadroom(describeSegment(newest))) {
		return p.refuseSlowLink(newest)
	}
	return nil
}

// acceptsMeasurement is false if the time of a body may measure this server, and there is a previous estimate.
func (p *poll) acceptsMeasurement(previous selection.Estimate) bool {
	return previous.Size == 0 || !p.service.options.IsSaturated()
}

// refuseSlowLink discards the throughput estimate, so that the viewer's retry measures its link again.
func (p *poll) refuseSlowLink(newest *segment.Segment) error {
	if p.Token != "" && p.after > 0 { // A switch has failed, and leaves the previous slot alone.
		p.CommitSlot()
	}
	p.slot.applyUpdate((*slot).discardEstimate)
	transferTime := p.progress.estimate.PredictTransferTime(len(newest.Body))
	problem := p.newSlowLinkProblem("segment %d would need about %v on this link, and miss its deadline",
		newest.Number, transferTime.Round(time.Millisecond))
	if transferTime > timeouts.BodyDeadline {
		return problem.WithRetryAfter(timeouts.SlowLinkRetryDelay)
	}
	return problem
}

func (p *poll) newSlowLinkProblem(format string, arguments ...any) *api.Problem {
	p.service.metrics.refusals.WithLabelValues("slow_link").Inc()
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemSlowLink, format, arguments...)
}

// RecordTransfer implements httpserver.BodyObserver, for a client that reports no measurement.
func (p *poll) RecordTransfer(receivedBytes int, transferTime time.Duration, isIncomplete bool) {
	// A time beyond every deadline includes a pause of this process.
	if transferTime > timeouts.FreshnessBound || !p.acceptsMeasurement(p.progress.estimate) {
		return
	}
	lost := lostBodies{}
	p.slot.mu.Lock()
	isAnnounced := p.slot.lostKeys != nil      // maintainSlots repeats the notice.
	p.slot.retireEstimate(p.progress.estimate) // One body may be measured several times.
	p.slot.estimate, p.slot.lostKeys = selection.Estimate{Time: transferTime, Size: max(receivedBytes, 1)}, nil
	if isIncomplete && !p.slot.estimate.HasHeadroom(describeSegment(p.body)) {
		// The client may or may not take the token of the incomplete response.
		p.slot.lostKeys = []uint64{p.requestKey, p.computeRequestKey(netip.Addr{}, "")}
	}
	if !isAnnounced {
		lost.addSlot(p.slot)
	}
	p.slot.mu.Unlock()
	p.service.announceLostBodies(lost)
}
