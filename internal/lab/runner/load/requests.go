package load

import (
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/lab/runner/timetable"
	"bitlark.example/bitlark/internal/lab/workload"
)

// recordRequest adds a request to the time table. server is "" if it is unknown. The caller holds m.mu.
func (m *meter) recordRequest(kind timetable.Kind, startedAt, latency time.Duration, server string, split *timetable.JoinSplit) {
	request := timetable.Request{StartedAt: startedAt, Latency: latency, Server: workload.None}
	if index, found := m.nodeIndexes[server]; found {
		request.Server = index
	}
	m.figures.Requests.RecordRequest(m.phases, m.host, kind, request, split)
}

// recordJoinRequest requires m.mu.
func (m *meter) recordJoinRequest(join report.Join, stages result.JoinStages, server string) {
	if join.Slow {
		return
	}
	kind := timetable.KindJoin
	if join.Raid {
		kind = timetable.KindRaidJoin
	}
	var split *timetable.JoinSplit
	if index, isServed := m.nodeIndexes[server]; isServed {
		roundTrip := min(stages[result.StageHeaders],
			linksim.ClientRoundTrip+m.scenario.ComputeRoundTrip(join.Region, m.plan.Nodes[index].Region))
		split = &timetable.JoinSplit{
			Wait: stages[result.StageWait], Connection: stages[result.StageConnect], Handshake: stages[result.StageHandshake],
			Lookup: stages[result.StageRedirect] + stages[result.StagePlaylist], RoundTrip: roundTrip,
			Hold: stages[result.StageHeaders] - roundTrip, Body: stages[result.StageBody],
		}
	}
	m.recordRequest(kind, join.ArrivedAt, join.Latency, server, split)
}

// beginInterruption requires s.countMutex.
func (s *viewerSession) beginInterruption() {
	if !s.isJoining && !s.schedule.Slow {
		s.interruptedAt = min(s.interruptedAt, s.worker.clock.GetElapsed())
	}
}

// endInterruption records the interruption in progress, if any. endedAt may be workload.Never.
func (s *viewerSession) endInterruption(endedAt time.Duration, server string) {
	s.countMutex.Lock()
	startedAt := s.interruptedAt
	s.interruptedAt = workload.Never
	s.countMutex.Unlock()
	if startedAt == workload.Never {
		return
	}
	latency := endedAt
	if endedAt != workload.Never {
		latency -= startedAt
	}
	m := s.worker.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recordRequest(timetable.KindResume, startedAt, latency, server, nil)
}
