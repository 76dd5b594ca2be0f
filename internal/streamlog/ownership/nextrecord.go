package ownership

import (
	"cmp"
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

// maxEndedBroadcasts covers three windows at the highest rate of broadcast starts.
const maxEndedBroadcasts = 256

// buildRecord closes the current epoch at its tail and opens the next one.
func (co *coordinator) buildRecord(reason Reason, unsaved *unsavedEntry, owner, backup metadata.Holder) metadata.StreamRecord {
	s := co.stream
	previous := s.record
	next := previous
	next.Stream = s.name
	next.Epoch = previous.Epoch + 1
	next.Retired = false
	next.Owner = owner
	next.Backup = backup
	next.Tail = s.tail
	voters := s.node.voters.getVoters(co.transition.roster, owner.ID, backup.ID)
	next.VoterConfiguration = metadata.VoterConfiguration{
		Voters: voters.processes, ForcedFailoverQuorum: countForcedFailoverQuorum(len(voters.processes)), ColocatedVoters: voters.colocated,
	}
	if unsaved != nil && reason != ReasonResolve {
		next.Tail = unsaved.EntryHeader
	}
	next.IdleTime = s.activity.getIdleTime(reason, next.Tail)
	next.OverdueSinceNanos = s.node.encodeWallTime(s.activity.findOverdueSince(reason))
	next.Ranges = slices.Clone(previous.Ranges)
	unused := previous.GetReservedRange()
	if next.Tail.GetPosition() >= unused.First && next.Tail.Number != 0 {
		next.Ranges, unused = append(next.Ranges, unused.EndAt(next.Tail)), unused.StartAfter(next.Tail)
	}
	next.FirstNumber, next.PositionOffset = unused.GetFirstNumber(), unused.FirstOffset
	if reason == ReasonResolve {
		s.recoverer.resolution.applyTo(&next)
	}
	// Disks may be rolled back, so only a seal in memory proves that higher positions are unused.
	if s.recoverer.recovery != nil && previous.BroadcastID != "" {
		if reason == ReasonForcedFailover {
			next.Ranges = append(next.Ranges, s.recoverer.buildUnresolvedRange(unused))
			endBroadcast(&next) // Its new uploads cannot be told from retries.
		}
		continueAbove(&next, previous.ReservedLimit)
	}
	minNumber := s.node.minNumber // A restored record may be older than the lost ones.
	next.Epoch = max(next.Epoch, minNumber+1)
	continueAbove(&next, minNumber)

	duration := next.Tail.Duration
	next.AwaitsSegment = previous.AwaitsSegment && (previous.BroadcastID == "" || next.Tail.BroadcastID != previous.BroadcastID)
	if change := s.requests.bitrateChange; change.bitrateBps != 0 {
		next.BitrateBps = change.bitrateBps
		next.Renditions = change.renditions
		next.AwaitsSegment = false
	}
	if change := s.requests.findBroadcastChange(); reason == ReasonBroadcast && change != nil {
		next.Run = s.requests.buildRunMark(change)
		if change.Kind == KindCancelStart {
			next.BroadcastID = ""
		}
		endBroadcast(&next)
		next.Live = !change.endsBroadcast()
		next.IdleTime = 0
		next.OverdueSinceNanos = 0
		if next.Live {
			declared := s.requests.declareStart(change)
			next.BroadcastID = change.BroadcastID
			next.BitrateBps = declared.bitrateBps
			next.Renditions = declared.renditions
			duration = change.Duration
			next.HasHeartbeats, next.AwaitsSegment = change.Kind == KindOpen, change.Kind == KindOpen && !previous.GetLocation().Live
		}
	}
	co.grantNumbers(&next, reason, min(countReservedPositions(duration), maxReservedCount))

	if s.isNamedIn(previous) { // Another server knows of no retried upload.
		next.ExpiredThrough = max(next.ExpiredThrough, s.window.expiredThrough)
	}
	next.ExpiredThrough = min(next.ExpiredThrough, next.GetFirstPosition()-1)
	next.Ranges = slices.DeleteFunc(next.Ranges, func(r metadata.EpochRange) bool { return r.Last <= next.ExpiredThrough || r.First > r.Last })
	next.Playlist = co.buildPlaylistState(next, duration)
	next.FormerHolders, next.FormerLastNumbers = listFormerHolders(previous, next)
	next.FormerLeaseGroups = listFormerLeaseGroups(previous, next)
	return next
}

// isUnsealed reports whether the next epoch follows no seal.
func (co *coordinator) isUnsealed() bool {
	return co.stream.recoverer.recovery != nil || co.stream.isUnassigned()
}

// replacesPartner reports whether this holder starts next without the process of its partner.
func (co *coordinator) replacesPartner(next metadata.StreamRecord) bool {
	s := co.stream
	return s.role != roleNone && next.Owner != s.getPartner() && next.Backup != s.getPartner()
}

// buildSwapOptions returns the conditions for the swap of the result of buildRecord.
func (co *coordinator) buildSwapOptions(reason Reason) metadata.SwapOptions {
	options := metadata.SwapOptions{IsUnsealed: co.isUnsealed()}
	co.stream.recoverer.addStopConditions(reason, &options)
	return options
}

// continueAbove makes the numbers and the positions of record exceed limit, which no earlier epoch has passed.
func continueAbove(record *metadata.StreamRecord, limit uint64) {
	firstPosition := max(record.GetFirstPosition(), limit+1)
	record.FirstNumber = max(record.FirstNumber, limit+1)
	record.PositionOffset = firstPosition - record.FirstNumber
}

func (co *coordinator) buildRetiredRecord() metadata.StreamRecord {
	retired := co.stream.record
	retired.Epoch++
	endBroadcast(&retired)
	retired.Retired, retired.ExpiredThrough = true, retired.GetFirstPosition()-1
	retired.Ranges, retired.FormerHolders, retired.FormerLastNumbers, retired.Voters, retired.PreviousVoters = nil, nil, nil, nil, nil
	retired.ColocatedVoters, retired.FormerLeaseGroups = nil, nil
	return retired
}

// listFormerHolders keeps each server until all positions that it may store have expired. Its copy may be the only one.
func listFormerHolders(previous, next metadata.StreamRecord) (ids []cluster.NodeID, lastNumbers map[cluster.NodeID]uint64) {
	if len(next.Ranges) == 0 {
		return nil, nil
	}
	lastNumbers = make(map[cluster.NodeID]uint64)
	for _, id := range append([]cluster.NodeID{previous.Owner.ID, previous.Backup.ID}, previous.FormerHolders...) {
		lastNumber := cmp.Or(previous.FormerLastNumbers[id], next.GetFirstPosition()-1)
		if id != next.Owner.ID && id != next.Backup.ID && !slices.Contains(ids, id) && lastNumber > next.ExpiredThrough {
			ids, lastNumbers[id] = append(ids, id), lastNumber
		}
	}
	return ids, lastNumbers
}

// endBroadcast tombstones the current broadcast of record, if it has one.
func endBroadcast(record *metadata.StreamRecord) {
	if record.BroadcastID != "" {
		appendEnd(record, metadata.HashBroadcastID(record.BroadcastID))
		record.BroadcastID = ""
	}
}

func appendEnd(record *metadata.StreamRecord, hash uint64) {
	others := slices.DeleteFunc(slices.Clone(record.EndedBroadcasts), func(other uint64) bool { return other == hash })
	record.EndedBroadcasts = append(others[max(len(others)+1-maxEndedBroadcasts, 0):], hash)
}

func hasEnded(record metadata.StreamRecord, broadcastID string) bool {
	return slices.Contains(record.EndedBroadcasts, metadata.HashBroadcastID(broadcastID))
}

// isLastBroadcast reports whether broadcastID has ended, and no other has started since.
func isLastBroadcast(record metadata.StreamRecord, broadcastID string) bool {
	count := len(record.EndedBroadcasts)
	return record.BroadcastID == "" && count > 0 && record.EndedBroadcasts[count-1] == metadata.HashBroadcastID(broadcastID)
}

// hasEndedBefore reports whether both broadcasts have ended, firstID before secondID.
func hasEndedBefore(record metadata.StreamRecord, firstID, secondID string) bool {
	first := slices.Index(record.EndedBroadcasts, metadata.HashBroadcastID(firstID))
	return first >= 0 && first < slices.Index(record.EndedBroadcasts, metadata.HashBroadcastID(secondID))
}
