package ingest

import (
	"time"

	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/metadata"
)

// ApplyTakedown ends this server's reads of the numbers of takedown, whichever server stores them.
// If it stores any itself, it deletes them and gives up its role.
func (s *Service) ApplyTakedown(stream string, takedown metadata.Takedown) {
	s.takedowns.Store(stream, takedown)
	s.routes.mergeRoute(stream, &ingestpb.Route{Epoch: takedown.Epoch})
	s.useNode(func(node *ownership.Node, now time.Time) {
		node.DeleteRetained(stream, takedown.LastNumber)
		node.RefreshRecord(now, stream)
	})
}

func (s *Service) isTakenDown(stream string, number uint64) bool {
	takedown, found := s.takedowns.Load(stream)
	return found && number <= takedown.(metadata.Takedown).LastNumber
}
