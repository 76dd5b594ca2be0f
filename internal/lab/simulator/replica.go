package simulator

import (
	"cmp"
	"math"
	"time"

	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

const noSegment = math.MinInt32

// replica is one stream on one server. Other regions read only server and stream.
type replica struct {
	server *server
	segmentSchedule
	// newestNumber arrived at receivedAt.
	newestNumber int32
	// The slots that have their first segment receive each later part as one batch, and those of HLS players each segment.
	partViewerCount, segmentViewerCount int32
	receivedAt                          time.Duration
	subscribers                         []subscriber
	isRemoved                           bool
	isOrigin                            bool
	isOwner                             bool
	isDraining                          bool
	isCurrent                           bool
	isChanged                           bool // In server.changedReplicas.
	// waitingSlots wait for the first segment of the replica.
	waitingSlots []*slot

	stream        *stream
	slots         []*slot
	admittedCount uint64
	heldUntil     time.Duration
	source        *server
	depth         int
	// originRoundTrip is the sum of the round trips along the chain of sources.
	originRoundTrip time.Duration
	// A query before queriedUntil is a frequent one.
	queriedUntil time.Duration
	// fallbacks are the sources to try after source.
	fallbacks []sourceCandidate
	isRelay   bool
	// The segments that are saved after subscribedAt determine isLate.
	subscribedAt time.Duration
	isLate       bool
}

func (s *server) addReplica(at time.Duration, stream *stream) *replica {
	added := &replica{server: s, stream: stream, segmentSchedule: stream.segmentSchedule, newestNumber: noSegment, heldUntil: at}
	s.replicas[stream.index] = added
	added.markChanged()
	if s.region.simulation.isMeasured(at) {
		s.region.controlCounts.ReplicaStartCount++
	}
	return added
}

// sendQuery returns how long an exact join waits for the newest number. A query reaches one origin, which asks the
// other. While a region's queries for a stream are frequent, it also asks both origins directly.
func (r *replica) sendQuery(at time.Duration) time.Duration {
	own, owner, backup := r.server.region, r.stream.owner.region, r.stream.backup.region
	root := r
	for range r.depth {
		if root.source != nil && root.source.region == own {
			root = cmp.Or(root.source.replicas[r.stream.index], root)
		}
	}
	queryTime := r.originRoundTrip + owner.getRoundTrip(backup)
	if at < root.queriedUntil {
		queryTime = min(queryTime, max(own.getRoundTrip(owner), own.getRoundTrip(backup)))
	}
	root.queriedUntil = at + timeouts.ProofInterval
	return queryTime
}

func (r *replica) getNewestWholeNumber() int32 {
	return r.newestNumber - r.countOpenParts(r.newestNumber)
}

func (r *replica) markChanged() {
	if !r.isChanged {
		r.isChanged = true
		r.server.changedReplicas = append(r.server.changedReplicas, r)
	}
}

func (r *replica) buildReport() placement.ReplicaReport {
	replicaReport := placement.ReplicaReport{
		Stream: r.stream.location.Stream, ViewerCount: len(r.slots), AdmittedCount: r.admittedCount, Depth: r.depth,
		SubscriberCount: len(r.subscribers), Current: r.isCurrent, Draining: r.isDraining, IsLate: r.isLate,
	}
	if r.source != nil {
		replicaReport.Source = r.source.member.ID
	}
	return replicaReport
}

func (r *replica) setDraining(isDraining bool) {
	if r.isDraining != isDraining {
		r.isDraining = isDraining
		r.markChanged()
	}
}

func (r *replica) holdUntil(until time.Duration) {
	r.heldUntil = max(r.heldUntil, until)
	r.server.region.scheduleCall(r.server.region, until, r.removeIfUnused)
}

func (r *replica) removeIfUnused(at time.Duration) {
	if !r.isRemoved && !r.isOrigin && len(r.slots) == 0 && len(r.subscribers) == 0 && at >= r.heldUntil {
		r.removeFromServer(at)
	}
}

func (r *replica) removeFromServer(at time.Duration) {
	r.isRemoved = true
	delete(r.server.replicas, r.stream.index)
	r.markChanged()
	r.leaveSource(at)
}

func (r *replica) newTransfer(number, partTotal, receiverCount int32) transfer {
	return transfer{segmentSchedule: r.segmentSchedule, replica: r, number: number, partTotal: partTotal, count: receiverCount}
}

// receiveSegment forwards part number to the subscribers and the viewers.
func (r *replica) receiveSegment(at time.Duration, number int32) {
	if r.isRemoved {
		return
	}
	s := r.server
	if r.isOrigin && number > r.newestNumber && !r.continueSaves(at, number) {
		return
	}
	if !r.isCurrent {
		r.isCurrent = true
		r.markChanged()
	}
	if number <= r.newestNumber {
		return
	}
	r.newestNumber, r.receivedAt = number, at
	if r.source != nil && r.source.region != s.region {
		r.recordTransit(at, number)
	}
	copyCount := len(r.subscribers)
	if r.isOwner {
		copyCount++ // The save at the backup.
	}
	if copyCount > 0 {
		s.startCopy(at, r.newTransfer(number, 1, int32(copyCount)))
	}
	if r.partViewerCount > 0 {
		s.sendToViewers(at, egress.ClassLive, r.newTransfer(number, 1, r.partViewerCount))
	}
	if r.segmentViewerCount > 0 && r.countOpenParts(number) == 0 {
		s.sendToViewers(at, egress.ClassLive, r.newTransfer(number, r.partCount, r.segmentViewerCount))
	}
	for _, waiting := range r.waitingSlots {
		if waiting.state == slotWaiting {
			waiting.sendFirstSegment(at)
		}
	}
	r.waitingSlots = nil
	if r.isDraining {
		r.moveViewers(at)
	}
}
