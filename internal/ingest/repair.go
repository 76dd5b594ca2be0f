package ingest

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/ownership"
)

// GetRequiredRepairBps returns the rate that this server must send, so that no segment stays on one server for over 60 s.
func (s *Service) GetRequiredRepairBps() (requiredBps int64) {
	s.useNode(func(node *ownership.Node, now time.Time) { requiredBps = node.GetRequiredRepairBps(now) })
	return requiredBps
}

// GetExpiringRepairBps returns the part of GetRequiredRepairBps for segments that expire before they need a second copy.
func (s *Service) GetExpiringRepairBps() (expiringBps int64) {
	s.useNode(func(node *ownership.Node, now time.Time) { expiringBps = node.GetExpiringRepairBps(now) })
	return expiringBps
}

// repairReceiver is the receiver of the repair connections.
type repairReceiver struct{ receiver }

// HandleProgress implements peer.ProgressHandler.
func (r repairReceiver) HandleProgress(from cluster.NodeID) {
	r.service.useNode(func(node *ownership.Node, now time.Time) { node.HandleFetchProgress(now, from) })
}
