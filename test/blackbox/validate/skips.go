package validate

import (
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

const (
	// owedAge is the age by which a segment must arrive in the replay to be owed to the viewer.
	owedAge = 4 * time.Second
	// maxBacklog is the media time that a broadcaster may send at once.
	maxBacklog = 15 * time.Second
	// maxIdleLoadShare is the share of a server's capacity up to which its viewers leave it idle.
	maxIdleLoadShare = 0.1
)

// validateSkips replays the saves to one viewer at the lower of its link's rate and the declared bitrate,
// and checks that the first segment of each gap was not owed.
func (v *validator) validateSkips(exchanges []*history.Exchange) {
	previousIndex := -1 // The last delivery. A gap after a refusal belongs to that refusal.
	var replayedUntil time.Duration
	for index, e := range exchanges {
		if e.HasStatus(http.StatusServiceUnavailable) || e.Error != "" && e.HasSlowLink {
			previousIndex = -1
		}
		if !carriesSegment(e) {
			continue
		}
		startAt := e.HeadersAt
		if previousIndex >= 0 && e.Number > exchanges[previousIndex].Number {
			previous, sinceDelivery := exchanges[previousIndex], exchanges[previousIndex:index+1]
			successor := v.listSegmentsAbove(e.Stream, previous.Number)[0]
			startAt = successor.availableAt
			if sinceDelivery[1].StartedAt > startAt { // A viewer that waits for a save has no queue, whatever the replay has.
				startAt = max(startAt, replayedUntil+measureIdleTime(sinceDelivery, 0, e.StartedAt))
			}
			v.validateSkip(sinceDelivery, successor, startAt+computeTransferTime(successor, e)-successor.availableAt)
		}
		delivered := v.findSegment(e.Stream, e.Number)
		previousIndex, replayedUntil = index, max(startAt, delivered.availableAt)+computeTransferTime(delivered, e)
		if e.LinkRatio > 0 && e.LinkRatio < 1 { // Such a link never regains the time of its headers and retransmissions.
			serverDelay := max(0, e.HeadersAt-max(e.StartedAt, delivered.availableAt)-roundTripAllowance)
			replayedUntil = max(replayedUntil, e.FinishedAt-serverDelay)
		}
	}
}

func computeTransferTime(s *segment, viewer *history.Exchange) time.Duration {
	switch {
	case s.upload == nil:
		return 0
	case viewer.LinkRatio > 0 && viewer.LinkRatio < 1:
		return time.Duration(float64(s.upload.TimeAtBitrate) / viewer.LinkRatio)
	default:
		return s.upload.TimeAtBitrate
	}
}

// validateSkip checks the last of exchanges, which reach from one delivery to the next.
func (v *validator) validateSkip(exchanges []*history.Exchange, successor *segment, replayedAge time.Duration) {
	previous, e := exchanges[0], exchanges[len(exchanges)-1]
	isExcused := slices.ContainsFunc(exchanges, func(other *history.Exchange) bool {
		return v.isNodeFailing(other.Node, previous.StartedAt, e.FinishedAt) ||
			other.Status/100 == 2 && v.hasUpstreamFault(e.Stream, other.Node, previous.StartedAt, e.FinishedAt)
	})
	// An outage between two saves, or an earlier cold start of etcd, makes the numbering jump, which skips no segment.
	last, isNumberJump := v.findSegment(e.Stream, previous.Number), successor.number == e.Number
	isExcused = isExcused || isNumberJump && (v.hasOutage(e.Stream, last.availableAt, successor.availableAt) || v.isColdStartJump(last, successor))
	isConsecutive := e.Number == previous.Number+1
	isPrompt := measureIdleTime(exchanges, 0, e.StartedAt) < roundTripAllowance
	switch {
	case replayedAge <= owedAge || isNumberJump && !isConsecutive:
		v.checkExcusable(isConsecutive, isExcused, "order/skipped", e, "number %d arrives at the age of %v in the replay", successor.number, replayedAge)
	case e.LinkRatio == 0 && isPrompt && replayedAge <= maxBacklog && v.isServerIdle(e.Node, e.FinishedAt):
		v.checkExcusable(isConsecutive, isExcused, "order/backlog-skipped", e, "an idle server skipped number %d on an unlimited link", successor.number)
	}
}

// isColdStartJump reports whether successor starts a broadcast with the jump of docs/design/ingest.md#when-etcd-loses-data:
// read as Unix microseconds, its number is an instant in a fault of etcd before its save, and that of last precedes the fault.
func (v *validator) isColdStartJump(last, successor *segment) bool {
	coldStartAt := time.UnixMicro(int64(successor.number)).Sub(v.StartTime)
	faults := v.listFaults(coldStartAt, coldStartAt, history.ScopeTransparent, history.ScopeHolders, history.ScopeCluster)
	return startsBroadcast(last, successor) && coldStartAt <= successor.availableAt && slices.ContainsFunc(faults, func(fault history.Fault) bool {
		return fault.HasEtcdMember && int64(last.number) < fault.StartTime.UnixMicro()
	})
}

// startsBroadcast reports whether successor belongs to another broadcast than last, the segment before it.
func startsBroadcast(last, successor *segment) bool {
	return last.upload != nil && successor.upload != nil && last.upload.Broadcast != successor.upload.Broadcast
}

func (v *validator) isServerIdle(server string, instant time.Duration) bool {
	return float64(v.serverViewerCounts[serverInterval{server, int(instant / countInterval)}]) <= maxIdleLoadShare*float64(v.ServerSlotCount)
}
