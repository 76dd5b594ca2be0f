package simulator

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/placement"
)

// backupRegionCount is the number of nearest regions over which backups are spread.
const backupRegionCount = 3

// segmentSchedule numbers the parts of a stream, of which a whole upload has one. A number that partCount divides
// completes a segment, and stands for it. Replicas and transfers have a copy, because cache misses dominate the run time.
type segmentSchedule struct {
	// phase is the save time of number 0.
	phase        time.Duration
	segmentBytes int64
	partCount    int32
}

// stream changes only at a barrier.
type stream struct {
	segmentSchedule
	// No segment is saved before savesResumeAt.
	savesResumeAt time.Duration
	index         int
	location      cluster.StreamLocation
	// owner and backup are nil before the broadcast starts.
	owner, backup *server
}

func (s segmentSchedule) getPartDuration() time.Duration {
	return workload.SegmentDuration / time.Duration(s.partCount)
}

func (s segmentSchedule) getSaveTime(number int32) time.Duration {
	return s.phase + time.Duration(number)*s.getPartDuration()
}

// countOpenParts returns how many parts up to number follow the newest whole segment. Numbers of the warm-up are negative.
func (s segmentSchedule) countOpenParts(number int32) int32 {
	return (number%s.partCount + s.partCount) % s.partCount
}

// getNewestNumber returns the last part whose save time is not after at.
func (s segmentSchedule) getNewestNumber(at time.Duration) int32 {
	number := int32((at - s.phase) / s.getPartDuration())
	if s.getSaveTime(number) > at {
		number--
	}
	return number
}

// chooseSegment applies the product's rule to a viewer on an unmeasured link that has segment number,
// or noSegment.
func (s segmentSchedule) chooseSegment(at time.Duration, number, newestNumber int32) selection.Choice {
	describeSegment := func(number int32) selection.Candidate {
		return selection.Candidate{SavedAt: convertTime(s.getSaveTime(number)), Size: int(s.segmentBytes), Duration: workload.SegmentDuration}
	}
	now := convertTime(at)
	state := selection.State{Now: now, CurrentAt: now, IsFirst: number == noSegment, Newest: describeSegment(newestNumber)}
	if !state.IsFirst && number+s.partCount < newestNumber {
		state.IsBehind, state.Successor = true, describeSegment(number+s.partCount)
	}
	return selection.ChooseSegment(state)
}

func (s *simulation) addStreams() {
	partCount := int32(1)
	if s.options.Access.Parts {
		partCount = linksim.PartsPerSegment
	}
	for index, spec := range s.scenario.Streams {
		added := &stream{
			index: index, segmentSchedule: segmentSchedule{spec.Phase, spec.GetSegmentBytes(), partCount}, savesResumeAt: s.startAt,
			location: cluster.StreamLocation{Stream: spec.Name, BitrateBps: spec.BitrateBps},
		}
		s.streams, s.streamsByName[spec.Name] = append(s.streams, added), added
		start := func() { s.assignOrigins(added, s.chooseServer(s.regions[spec.HomeRegion], nil)) }
		if spec.StartAt == 0 {
			start()
		} else {
			s.addAction(spec.StartAt, start)
		}
		if spec.EndAt != workload.Never {
			s.addAction(spec.EndAt, func() { s.endBroadcast(added) })
		}
	}
}

// chooseServer returns a random running server other than excluded, from the region nearest to
// preferred that has one. It returns nil if there is none.
func (s *simulation) chooseServer(preferred *region, excluded *server) *server {
	for _, r := range append([]*region{preferred}, preferred.neighbors...) {
		first := s.random.IntN(len(r.servers))
		for offset := range r.servers {
			if candidate := r.servers[(first+offset)%len(r.servers)]; candidate.state == nodeRunning && candidate != excluded {
				return candidate
			}
		}
	}
	return nil
}

// assignOrigins starts a new epoch on owner, with a backup in a nearby region.
func (s *simulation) assignOrigins(target *stream, owner *server) {
	if owner == nil {
		return
	}
	backupRegion := owner.region
	if neighbors := owner.region.neighbors; len(neighbors) > 0 {
		backupRegion = neighbors[s.random.IntN(min(backupRegionCount, len(neighbors)))]
	}
	backup := s.chooseServer(s.chooseRegionWithinLinks(target, owner, backupRegion), owner)
	if backup == nil {
		return
	}
	target.owner, target.backup = owner, backup
	location := &target.location
	location.Owner, location.Backup, location.Live = owner.member.ID, backup.member.ID, true
	location.Epoch++
	for _, origin := range []*server{owner, backup} {
		held := origin.replicas[target.index]
		if held == nil {
			held = origin.addReplica(s.now, target)
		}
		held.becomeOrigin(s.now)
	}
	s.updatePolicies(func(now time.Time, policy placement.Policy) { policy.SetStream(now, *location) })
}

func (r *replica) becomeOrigin(at time.Duration) {
	if r.server == r.stream.owner && !r.isOwner {
		r.isOwner = true
		r.server.addCopyBps(r.stream.location.BitrateBps)
	}
	if r.isOrigin {
		return
	}
	r.leaveSource(at)
	r.isOrigin, r.isCurrent, r.depth = true, true, 0
	r.markChanged()
	r.newestNumber, r.receivedAt = r.stream.getNewestNumber(max(at, segmentsStartAt)), at
	r.scheduleSave(r.newestNumber + 1)
}

// scheduleSave lets an origin expose segment number. The backup learns of the commit from the owner.
func (r *replica) scheduleSave(number int32) {
	own := r.server.region
	at := r.stream.getSaveTime(number) + r.stream.owner.region.getRoundTrip(own)/2
	own.sendEvent(own, event{at: at, replica: r, number: number})
}

// continueSaves schedules the save after number, and reports whether number itself is saved.
func (r *replica) continueSaves(at time.Duration, number int32) bool {
	r.scheduleSave(number + 1)
	return at >= r.stream.savesResumeAt
}

// endBroadcast removes the stream's viewers and replicas. It runs at a barrier.
func (s *simulation) endBroadcast(ended *stream) {
	ended.location.Live = false
	s.updatePolicies(func(now time.Time, policy placement.Policy) { policy.SetStream(now, ended.location) })
	for _, r := range s.regions {
		for _, candidate := range r.servers {
			held := candidate.replicas[ended.index]
			if held == nil {
				continue
			}
			copyCount := len(held.subscribers)
			if held.isOwner {
				copyCount++
			}
			candidate.addCopyBps(-int64(copyCount) * ended.location.BitrateBps)
			held.removeFromServer(s.now)
			for _, occupied := range slices.Clone(held.slots) {
				occupied.releaseSlot(s.now)
				if occupied.first != nil {
					occupied.first.reportOffline(r, s.now)
				}
			}
		}
	}
}
