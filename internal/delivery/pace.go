package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// catchUpCredit is how far a viewer may run ahead of its reserved bitrate on a busy link.
	catchUpCredit = time.Second
	// earlySkipTime is how long after falling behind a viewer skips rather than stay behind. A later
	// skip would no longer be part of the fault that caused the lag.
	earlySkipTime = 3 * time.Second
	// maxResumeBacklog is the backlog of the link up to which a displaced viewer gets the segments
	// that it has missed. Each is a transfer beyond its reservation.
	maxResumeBacklog = time.Second
)

// viewerPace compares the deliveries of one slot with its reserved bitrate.
type viewerPace struct {
	claimedAt time.Time
	// withinRateAt is when the reserved bitrate has carried the last transfer.
	withinRateAt time.Time
	// behindSince is the first of the consecutive claims of a segment other than the newest, or zero.
	behindSince time.Time
}

func (p *viewerPace) recordClaim(now time.Time, isBehind bool) {
	p.claimedAt = now
	if !isBehind {
		p.behindSince = time.Time{}
	} else if p.behindSince.IsZero() {
		p.behindSince = now
	}
}

// chargeReservation charges reservedTime of the reserved bitrate for the claimed segment. It counts
// from the claim, so the viewer may make up for the time that it waited for this server's link.
func (p *viewerPace) chargeReservation(reservedTime time.Duration) {
	chargedFrom := timing.GetLater(p.withinRateAt, p.claimedAt.Add(-catchUpCredit))
	p.withinRateAt = timing.GetEarlier(chargedFrom, p.claimedAt).Add(reservedTime)
}

// maySkipEarly reports whether a viewer that finds no spare link time for next skips before its
// deadline forces it to. It does if next is older than paced saves explain, and it has just fallen
// behind or the segments up to newest were saved too closely for the reserved bitrate.
func (p *viewerPace) maySkipEarly(now time.Time, next, newest *segment.Segment) bool {
	if now.Sub(next.SavedAt) < busyQueueTime {
		return false
	}
	mediaTime := time.Duration(newest.Number-next.Number) * next.Duration
	return p.behindSince.IsZero() || now.Sub(p.behindSince) < earlySkipTime || mediaTime > newest.SavedAt.Sub(next.SavedAt)+catchUpCredit
}

// exceedsReservation reports whether a segment other than the newest may use only spare link time.
func (s *Session) exceedsReservation(now time.Time) bool {
	return now.Before(s.pace.withinRateAt) || (!s.hasSlot && s.service.options.Scheduler.GetBacklog() > maxResumeBacklog)
}

func (a *audience) hasSegmentAbove(number uint64) bool {
	newest := getNewest(a.replica.GetSnapshot())
	return newest != nil && newest.Number > number
}
