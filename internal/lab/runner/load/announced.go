package load

import (
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/lab/workload"
)

// raidEntryMargin is how long before an announced switch a viewer must arrive to follow it. A raid
// applies only to viewers that a server has admitted by then.
const raidEntryMargin = time.Second

// findAnnouncedRaid returns the announced raid that causes the first switch of schedule, or nil.
func findAnnouncedRaid(scenario *workload.Scenario, schedule workload.Viewer) *workload.Event {
	if len(schedule.Switches) == 0 {
		return nil
	}
	for index := range scenario.Events {
		event := &scenario.Events[index]
		isCause := event.FromStream == schedule.Stream && event.Stream == schedule.Switches[0].Stream
		if event.Notice > 0 && isCause && schedule.JoinAt < event.At-raidEntryMargin {
			return event
		}
	}
	return nil
}

// detectRaidSwitch begins a join if request is the client's first for the target of s.announcedRaid.
// The join counts from the announced time, so it includes the wait for the server's notice.
func (s *viewerSession) detectRaidSwitch(request *http.Request) {
	s.countMutex.Lock()
	defer s.countMutex.Unlock()
	raid := s.announcedRaid
	if raid == nil || request.URL.Path != "/v1/streams/"+s.worker.scenario.Streams[raid.Stream].Name+"/live" {
		return
	}
	s.announcedRaid, s.switches, s.stream = nil, s.switches[1:], raid.Stream
	if !s.isJoining {
		s.beginJoin(raid.At, raid.Stream, true)
	}
}
