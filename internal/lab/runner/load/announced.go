package load

import (
	"context"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/lab/hlsplayer"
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
// The join counts from the end of the viewer's own countdown, so it includes the wait for the server's notice.
func (s *viewerSession) detectRaidSwitch(request *http.Request) {
	s.countMutex.Lock()
	defer s.countMutex.Unlock()
	raid := s.announcedRaid
	if raid == nil || request.URL.Path != "/v1/streams/"+s.worker.scenario.Streams[raid.Stream].Name+"/live" {
		return
	}
	s.announcedRaid, s.switches, s.stream = nil, s.switches[1:], raid.Stream
	if !s.isJoining {
		claims, _ := s.worker.signer.VerifyToken(request.URL.Query().Get(api.QueryToken), time.Now()) // Without claims the offset is 0.
		offset := api.Raid{SpreadSeconds: computeSpreadSeconds(raid)}.ComputeSwitchOffset(claims.ViewerID)
		s.beginJoin(raid.At+offset, raid.Stream, true)
	}
}

func computeSpreadSeconds(raid *workload.Event) float64 {
	return min(raid.ComputePeakSpread(), api.MaxRaidSpread).Seconds()
}

// getSwitchLead returns how long before its next scheduled switch the viewer stops loading its stream.
func (s *viewerSession) getSwitchLead() time.Duration {
	_, isHLS := s.viewer.(*hlsplayer.Player)
	if isHLS && len(s.switches) == len(s.schedule.Switches) && findAnnouncedRaid(s.worker.scenario, s.schedule) != nil {
		return hlsplayer.ConfirmationLead
	}
	return 0
}

// waitForSwitch returns at the time of the next scheduled switch.
func (s *viewerSession) waitForSwitch(ctx context.Context) {
	if s.getSwitchLead() > 0 {
		s.isBatched.Store(false)
		// The history would take this request for the retry of a failure, but the player canceled the previous one.
		recording := s.transport
		s.transport = s.connection
		s.viewer.(*hlsplayer.Player).ConfirmRaid(ctx)
		s.transport = recording
		s.worker.clock.SleepUntil(ctx, s.switches[0].At)
	}
}
