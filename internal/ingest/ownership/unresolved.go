package ownership

import (
	"slices"

	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/metadata"
)

// announceJump tells the former holders of an unresolved range to read the record. They may
// still be running, and no seal has stopped them.
func (s *stream) announceJump() {
	if s.role != roleOwner || s.node.now.Before(s.nextAnnounceAt) {
		return
	}
	s.nextAnnounceAt = s.node.now.Add(tailQueryInterval)
	for _, closed := range s.record.Ranges {
		if closed.Unresolved && closed.Last > s.window.expiredThrough {
			for _, id := range s.record.FormerHolders {
				s.sendActivate(id, &ingestpb.Activate{Revision: s.record.Revision})
			}
			return
		}
	}
}

// reportResolution tells the owner the newest saved entry that this server has in an unresolved
// range. It scans at most once in each tailQueryInterval.
func (s *stream) reportResolution() {
	isUnresolved := func(r metadata.EpochRange) bool { return r.Unresolved }
	if s.node.now.Before(s.nextResolveAt) || !slices.ContainsFunc(s.record.Ranges, isUnresolved) {
		return
	}
	s.nextResolveAt = s.node.now.Add(tailQueryInterval)
	var newest entryKey
	for _, e := range s.window.byNumber {
		if e.Number > newest.number && s.isResolution(e.getKey()) {
			newest = e.getKey()
		}
	}
	if newest != (entryKey{}) {
		resolve := &ingestpb.Resolve{Epoch: newest.epoch, Number: newest.number}
		s.sendMessage(s.record.Owner.ID, &ingestpb.Message{Kind: &ingestpb.Message_Resolve{Resolve: resolve}}, nil)
	}
}

// isResolution reports whether a saved entry splits an unresolved range. The last number of the
// range stays unresolved, which marks the jump.
func (s *stream) isResolution(saved entryKey) bool {
	r, _ := s.record.FindRange(saved.number)
	return r.Unresolved && r.Epoch == saved.epoch && saved.number < r.Last
}

func (s *stream) handleResolve(resolve *ingestpb.Resolve) {
	if saved := (entryKey{resolve.Epoch, resolve.Number}); s.role == roleOwner && s.isResolution(saved) && saved.number > s.resolution.number {
		s.resolution = saved
	}
}

// applyResolution closes the numbers up to s.resolution, so that the holders repair them.
func (s *stream) applyResolution(ranges []metadata.EpochRange) []metadata.EpochRange {
	for index, r := range ranges {
		if r.Unresolved && r.Epoch == s.resolution.epoch {
			ranges[index].First = s.resolution.number + 1
			return slices.Insert(ranges, index, metadata.EpochRange{Epoch: r.Epoch, First: r.First, Last: s.resolution.number})
		}
	}
	return ranges
}
