package simulator

import (
	"time"

	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// The values are those of the packages delivery and replica.
const (
	maintenanceInterval = timeouts.ProofInterval
	maxMovesPerRound    = 256
	// A replica leaves a source whose segment is stallTimeout late. Each consecutive stall adds stallIncrement.
	stallTimeout   = 1500 * time.Millisecond
	stallIncrement = 500 * time.Millisecond
	maxStallCount  = 4
	// stallRetention is how long a stall extends the next timeout.
	stallRetention = 10 * time.Second
)

// stallRecord has the consecutive stalls of one replica.
type stallRecord struct {
	count  int
	lastAt time.Duration
}

// maintainServers runs each maintenanceInterval.
func (r *region) maintainServers(at time.Duration) {
	for _, s := range r.servers {
		if s.state == nodeRunning {
			if d := s.getDirectory(); d != nil {
				s.standbyShares = s.standbyShares.SelectNewer(d.policy.GetStandbyShares())
			}
			s.moveExcessViewers(at)
			s.reportStalledCopies(at)
		}
	}
}

// moveExcessViewers moves viewers away from a server whose copies have grown since their admission.
func (s *server) moveExcessViewers(at time.Duration) {
	excessBps := s.budget.GetExcessBps()
	if excessBps == 0 {
		return
	}
	var candidates []*slot
	for _, held := range s.listReplicas() {
		for _, occupied := range held.slots {
			if occupied.lease.IsMoving(convertTime(at)) {
				excessBps -= held.stream.location.BitrateBps
			} else if occupied.state == slotEstablished {
				candidates = append(candidates, occupied)
			}
		}
	}
	first := s.region.random.IntN(max(len(candidates), 1))
	for offset := 0; excessBps > 0 && offset < min(len(candidates), maxMovesPerRound); offset++ {
		moved := candidates[(first+offset)%len(candidates)]
		excessBps -= moved.replica.stream.location.BitrateBps
		moved.requestMove(at, placement.RouteRequest{Kind: placement.ViewerDisplaced})
	}
}

// reportStalledCopies tells the receivers of the copies that have been on the link of s for stallTimeout.
func (s *server) reportStalledCopies(at time.Duration) {
	copies := &s.link.copies
	for _, sent := range copies.flows[copies.head:] {
		if sent.subscriber != nil || at-sent.getSaveTime(sent.number) < stallTimeout {
			continue
		}
		for _, child := range sent.replica.subscribers {
			s.reportStall(at, child.replica, sent.number)
		}
	}
}

// reportStall makes child change its source, if that is s and segment number is overdue there.
func (s *server) reportStall(at time.Duration, child *replica, number int32) {
	own := child.server.region
	s.region.scheduleCall(own, at+s.region.getRoundTrip(own)/2, func(at time.Duration) {
		if child.isRemoved || child.source != s || child.newestNumber >= number || !child.stream.location.Live {
			return
		}
		record, waitingSince := own.stalls[child], child.getSaveTime(number)
		if record.count > 0 && at-record.lastAt < stallRetention {
			waitingSince = max(waitingSince, record.lastAt)
		} else {
			record.count = 0
		}
		if at-waitingSince > stallTimeout+time.Duration(record.count)*stallIncrement {
			own.stalls[child] = stallRecord{min(record.count+1, maxStallCount), at}
			own.controlCounts.StallCount++
			child.replaceSource(at, s, false)
		}
	})
}
