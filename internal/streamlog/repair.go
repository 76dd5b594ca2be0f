package streamlog

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// GetRequiredRepairBps returns the rate that this server must send, so that no segment stays on one server for over 60 s.
func (s *Service) GetRequiredRepairBps() (requiredBps int64) {
	s.runWithNodeLock(func(node *ownership.Node, now time.Time) { requiredBps = node.GetRequiredRepairBps(now) })
	return requiredBps
}

// EstimateLargestRepairBytes returns the most that this server must send after the loss of one partner.
func (s *Service) EstimateLargestRepairBytes() (byteCount int64) {
	s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { byteCount = node.EstimateLargestRepairBytes() })
	return byteCount
}

// repairReceiver is the receiver of the repair connections.
type repairReceiver struct{ receiver }

// HandleProgress implements peer.ProgressHandler.
func (r repairReceiver) HandleProgress(from cluster.NodeID) {
	r.service.postToNode(classProgress, func(node *ownership.Node, now time.Time) { node.HandleFetchProgress(now, from) })
}
