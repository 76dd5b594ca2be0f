package ingest

import (
	"time"

	"bitlark.example/bitlark/internal/ingest/ownership"
)

// GetRequiredRepairBps returns the rate that this server must send, so that no segment stays on one server for over 60 s.
func (s *Service) GetRequiredRepairBps() (requiredBps int64) {
	s.useNode(func(node *ownership.Node, now time.Time) { requiredBps = node.GetRequiredRepairBps(now) })
	return requiredBps
}
