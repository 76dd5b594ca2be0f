package delivery

import (
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

// loadProgress updates the slot's throughput estimate with report, which is the client's, and copies
// the result to the poll and to the claims of its next token.
func (p *poll) loadProgress(report api.TransferReport) {
	claims, isSaturated := &p.viewer.claims, p.service.options.IsSaturated()
	p.hasReport = report.Size > 0
	p.progress = p.slot.updateProgress(func(progress *viewerProgress) {
		switch {
		case p.hasReport && !isSaturated: // Otherwise the time of a body measures this server.
			progress.estimate = selection.Estimate(report)
		case progress.history.GetHighestNumber() == 0 && progress.estimate.Size == 0 && !progress.isRefused:
			progress.estimate = selection.Estimate{Time: claims.TransferTime, Size: claims.TransferBytes}
		}
		p.hasLostBody, progress.pendingNumber = p.after < progress.pendingNumber, 0
	})
	claims.TransferTime, claims.TransferBytes = p.progress.estimate.Time, p.progress.estimate.Size
}

// checkLostBody refuses the request that follows a lost body on an inadequate link.
func (p *poll) checkLostBody() error {
	if !p.hasLostBody {
		return nil
	}
	if newest := p.audience.replica.GetSnapshot().GetNewest(); newest != nil && !p.progress.estimate.IsAdequate(len(newest.Body)) {
		return p.refuseSlowLink(newest)
	}
	return nil
}

// refuseSlowLink discards the throughput estimate, so that the viewer's retry measures its link again.
func (p *poll) refuseSlowLink(newest *segment.Segment) error {
	if p.request.Token != "" {
		p.CommitSlot()
	}
	p.slot.updateProgress(func(progress *viewerProgress) { progress.estimate, progress.isRefused = selection.Estimate{}, true })
	return p.service.newSlowLinkProblem("segment %d would need about %v on this link, and miss its deadline",
		newest.Number, p.progress.estimate.PredictTransferTime(len(newest.Body)).Round(time.Millisecond))
}

func (s *Service) newSlowLinkProblem(format string, arguments ...any) error {
	s.metrics.refusals.WithLabelValues("slow_link").Inc()
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemSlowLink, format, arguments...)
}

// bodyObserver receives the kernel's measurement of one body, for a client that reports none. It
// implements httpserver.BodyObserver.
type bodyObserver struct {
	service *Service
	slot    *slot
	size    int
	joinKey uint64
	region  string
}

func (o *bodyObserver) RecordTransfer(receivedBytes int, transferTime time.Duration, isReset bool) {
	// A time beyond every deadline includes a pause of this process.
	if transferTime > timeouts.FreshnessBound || o.service.options.IsSaturated() {
		return
	}
	estimate := selection.Estimate{Time: transferTime, Size: max(receivedBytes, 1)}
	o.slot.updateProgress(func(progress *viewerProgress) { progress.estimate = estimate })
	if isReset && !estimate.IsAdequate(o.size) {
		o.service.announceReset(o.slot.viewerID, o.joinKey, o.region)
	}
}
