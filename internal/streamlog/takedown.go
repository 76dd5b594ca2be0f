package streamlog

import (
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// ApplyTakedown ends this server's reads of the numbers of takedown, whichever server stores them.
// If it stores any itself, it deletes them and gives up its role.
func (s *Service) ApplyTakedown(stream string, takedown metadata.Takedown) {
	for {
		known, isKnown := s.takedowns.LoadOrStore(stream, takedown)
		if isKnown && known.(metadata.Takedown).Epoch > takedown.Epoch {
			return
		}
		if !isKnown || s.takedowns.CompareAndSwap(stream, known, takedown) {
			break
		}
	}
	s.routes.mergeRoute(stream, &logpb.Route{Epoch: takedown.Epoch})
	s.runWithNodeLock(func(node *ownership.Node, now time.Time) {
		node.DeleteRetained(stream, takedown.LastNumber)
		node.SealEpoch(now, stream, takedown.Epoch-1)
		node.RefreshRecord(now, stream)
	})
}

// GetTakedown returns the latest applied takedown of stream, or the zero Takedown.
func (s *Service) GetTakedown(stream string) metadata.Takedown {
	value, _ := s.takedowns.Load(stream)
	takedown, _ := value.(metadata.Takedown)
	return takedown
}

// ReportEpoch reports whether this process has sealed revocation.Epoch, and whether it has voted to close it.
func (s *Service) ReportEpoch(revocation metadata.Revocation) (isSealed, hasVoted bool) {
	s.runWithNodeLock(func(node *ownership.Node, now time.Time) {
		isSealed = node.IsEpochSealed(revocation.Stream, revocation.Epoch)
		if revocation.Epoch > revocation.Takedown.Epoch {
			node.InspectStream(now, revocation.Stream) // A forced failover replaces unresponsive holders, and its owner reads the new key.
			return
		}
		isSealed = isSealed || !node.HasStreamState(revocation.Stream) // A holder discards its state soon after a takedown.
		hasVoted = revocation.NeedsVote && node.VoteForForcedFailover(now, revocation.Stream, revocation.Epoch)
	})
	return isSealed, hasVoted
}

func (s *Service) isTakenDown(stream string, number uint64) bool {
	takedown, found := s.takedowns.Load(stream)
	return found && number <= takedown.(metadata.Takedown).LastNumber
}
