package load

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/hlsplayer"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/batchio"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/lab/runner/wire"
	"bitlark.example/bitlark/internal/lab/workload"
)

// silentConnectionTime is how long a viewer that has gone silent keeps its connection open.
const silentConnectionTime = 30 * time.Second

// viewerSession is the state of one viewer. Its goroutine owns every field except the atomic ones.
type viewerSession struct {
	worker     *worker
	schedule   workload.Viewer
	viewer     hlsplayer.Viewer
	connection *wire.Transport
	// transport records each exchange of connection in the history.
	transport http.RoundTripper
	hasLeft   atomic.Bool
	// isBatched is false during a join, a move or a resume, and before an announced switch, whose times must be exact.
	isBatched atomic.Bool
	// trace is nil unless a join is in progress.
	trace atomic.Pointer[joinTrace]
	// countMutex orders RoundTrip and observeRetry, which can overlap during a hedged lookup.
	countMutex sync.Mutex

	stream int
	// switches are the scheduled switches that have not begun.
	switches []workload.Switch
	// announcedRaid is the event of switches[0] if the client follows it by itself, or nil.
	announcedRaid *workload.Event
	// join is the arrival or switch in progress while isJoining is true.
	join      report.Join
	isJoining bool
	// isMoving is true from a redirect or failure of an admitted viewer to its next segment.
	isMoving bool
	// displacingEvent is the index of the fault that took the viewer's server, or workload.None.
	displacingEvent int
	// server has sent the latest whole segment.
	server string
	parts  partProgress
	// interruptedAt is the start of a timetable.KindResume in progress, or workload.Never.
	interruptedAt time.Duration
}

func (w *worker) runViewer(ctx context.Context, schedule workload.Viewer) {
	w.meter.recordLag(schedule.JoinAt)
	stream := &w.scenario.Streams[schedule.Stream]
	rateBps := int64(linksim.ReferenceRateBps)
	isHLS := w.plan.Access.IsHLSViewer(schedule.Index)
	var rendition string // With one, the link of a slow viewer is adequate.
	if schedule.Slow {
		if rateBps = stream.BitrateBps / 2; !isHLS {
			rendition = selectAdequateRendition(w.scenario.ListRenditions(stream), rateBps)
		}
	}
	w.meter.audienceSize.Add(1)
	session := &viewerSession{worker: w, schedule: schedule, switches: schedule.Switches, displacingEvent: workload.None}
	session.interruptedAt = workload.Never
	dial := w.newDialer(schedule.Region, rateBps)
	connection := wire.NewTransport(func(ctx context.Context, address string) (net.Conn, error) {
		w.meter.recordConnection(w.clock.GetElapsed())
		return dial(batchio.WithMode(ctx, &session.isBatched), address)
	})
	defer connection.Close()
	if schedule.Origin == workload.OriginInitial {
		connection.Shared = w.rampConnections
	}
	record := w.recorder.NewViewer(history.ViewerInfo{ID: plan.GetViewerID(schedule), Region: schedule.Region, SlowLink: schedule.Slow && rendition == ""})
	defer record.Close()
	session.connection, session.transport = connection, record.WrapTransport(connection)
	session.beginJoin(schedule.JoinAt, schedule.Stream, schedule.Origin == workload.OriginRaid)
	if !isHLS {
		session.announcedRaid = findAnnouncedRaid(w.scenario, schedule)
	}
	options := client.ViewerOptions{
		DirectoryURLs: w.directories.GetURLs(schedule.Region, schedule.Index), FollowRaids: session.announcedRaid != nil,
		Stream: stream.Name, Region: w.scenario.Regions[schedule.Region].Name, Transport: session, OnRetry: session.observeRetry,
		ExactJoins: w.plan.Access.ExactJoins, Rendition: rendition,
	}
	if w.plan.Access.Parts && !isHLS {
		options.OnPart = session.observePart
	}
	// The initial viewers join at directory nodes. At servers, their ramp would be a raid on every stream.
	if w.plan.Access.EntersAtServers() && schedule.Origin != workload.OriginInitial {
		if options.EntryList = w.entryLists[schedule.Region].drawList(); options.EntryList == nil {
			w.meter.recordMissingEntryList()
		}
	}
	var err error
	if session.viewer, err = hlsplayer.NewViewer(options, isHLS); err != nil {
		w.meter.recordError("create viewer", err)
		return
	}

	watchContext, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	leaveTimer := time.AfterFunc(w.plan.GetEndTime()-w.clock.GetElapsed(), func() {
		record.Close()
		session.hasLeft.Store(true)
		if !schedule.Silent || !session.isLeavingEarly() {
			stopWatching()
		}
	})
	defer leaveTimer.Stop()
	session.watchStreams(watchContext, leaveTimer)
	session.recordIncomplete()
	w.meter.audienceSize.Add(-1)
	record.Close()
	switch {
	case !session.isLeavingEarly():
	case schedule.Silent:
		w.clock.SleepUntil(ctx, min(w.clock.GetElapsed()+silentConnectionTime, w.plan.GetEndTime()))
	default:
		_ = session.viewer.Close(ctx) // The slot expires if the server is unreachable.
	}
}

func (s *viewerSession) isLeavingEarly() bool {
	return s.worker.clock.GetElapsed() < s.worker.plan.GetEndTime()
}

// watchStreams receives segments until the viewer leaves or its broadcast ends. A viewer neither
// leaves nor switches before its first segment, so a slow join is never dropped from the figures.
func (s *viewerSession) watchStreams(ctx context.Context, leaveTimer *time.Timer) {
	w := s.worker
	for !s.hasLeft.Load() && ctx.Err() == nil {
		nextContext, cancel := ctx, func() {}
		if len(s.switches) > 0 && !s.isJoining && s.announcedRaid == nil {
			nextContext, cancel = context.WithDeadline(ctx, w.clock.ConvertToTime(s.switches[0].At-s.getSwitchLead()))
		}
		delivery, err := s.viewer.ReceiveSegment(nextContext)
		cancel()
		switch {
		case err == nil && delivery.Stream != w.scenario.Streams[s.stream].Name:
			// The raid's target has rejected the viewer, so its join stays incomplete.
		case err == nil:
			if s.isJoining && len(s.switches) == 0 && s.schedule.LeaveAt != workload.Never {
				leaveTimer.Reset(s.schedule.LeaveAt - w.clock.GetElapsed())
			}
			s.observeDelivery(delivery)
		case ctx.Err() != nil:
		case errors.Is(err, context.DeadlineExceeded) && len(s.switches) > 0:
			s.waitForSwitch(ctx)
			s.beginJoin(s.switches[0].At, s.switches[0].Stream, true)
			s.switches = s.switches[1:]
			_ = s.viewer.SwitchStream(w.scenario.Streams[s.stream].Name) // The name is valid and the viewer is open.
		case errors.Is(err, client.ErrBroadcastEnded) || errors.Is(err, client.ErrStreamOffline):
			if w.clock.GetElapsed() >= w.scenario.Streams[s.stream].EndAt {
				return
			}
			// The first save may be late, or the cluster may have ended the broadcast. The history decides whether the answer is false.
			w.meter.recordRetry("viewer", err)
		default:
			w.meter.recordError("watch", err)
		}
	}
}

func (s *viewerSession) beginJoin(at time.Duration, stream int, isRaid bool) {
	s.stream, s.isJoining = stream, true
	s.isBatched.Store(false)
	s.join = report.Join{ArrivedAt: at, Region: s.schedule.Region, Raid: isRaid, Slow: s.schedule.Slow}
	s.trace.Store(newJoinTrace(s.worker.clock.ConvertToTime(at)))
	s.worker.meter.waitingCount.Add(1)
}

// RoundTrip counts the redirects and refusals that the client handles by itself.
func (s *viewerSession) RoundTrip(request *http.Request) (response *http.Response, err error) {
	s.detectRaidSwitch(request)
	if trace := s.trace.Load(); trace != nil {
		response, err = trace.traceRoundTrip(s.transport, request)
	} else {
		response, err = s.transport.RoundTrip(request)
	}
	if !s.hasLeft.Load() {
		s.worker.meter.recordExchange(request, response)
	}
	isRedirect := err == nil && (response.StatusCode == http.StatusTemporaryRedirect || response.StatusCode == http.StatusMovedPermanently)
	s.countMutex.Lock()
	defer s.countMutex.Unlock()
	if isRedirect && response.Header.Get(api.HeaderRedirectReason) != api.RedirectReasonMove && !s.isMoving {
		s.beginInterruption()
	}
	switch {
	case err != nil:
	case isRedirect && s.isJoining:
		s.join.RedirectCount++
	case isRedirect && !s.isMoving:
		s.isMoving = true
		s.isBatched.Store(false)
		s.worker.meter.recordMove(s.worker.clock.GetElapsed())
	case response.StatusCode == http.StatusServiceUnavailable && s.isJoining:
		s.join.Refused = true
	case response.StatusCode == http.StatusServiceUnavailable && !s.schedule.Slow:
		s.worker.meter.recordAdmittedRefusal(s.schedule.Region)
	}
	return response, err
}

func (s *viewerSession) observeRetry(cause error, _ time.Duration) {
	if s.hasLeft.Load() {
		return
	}
	s.worker.meter.recordRetry("viewer", cause)
	s.countMutex.Lock()
	defer s.countMutex.Unlock()
	s.beginInterruption()
	_, isResponse := errors.AsType[*client.Problem](cause)
	if !isResponse && !s.isJoining && !s.isMoving && !s.schedule.Slow {
		s.displacingEvent = findRecentOutage(s.worker.scenario, s.worker.clock.GetElapsed())
	}
	s.isMoving = true
	s.isBatched.Store(false)
}

func (s *viewerSession) observeDelivery(delivery client.Delivery) {
	w := s.worker
	now := w.clock.GetElapsed()
	stream, shards := &w.scenario.Streams[s.stream], w.shards[s.stream]
	fullBytes, name := s.observeRendition(delivery)
	measured := measuredDelivery{
		at: now, fullBytes: fullBytes, skippedCount: history.CountSkippedSegments(delivery.Gap.CountSegments()), isSlow: s.schedule.Slow,
	}
	// The segments that existed when the viewer arrived say nothing about the cluster's lag.
	if body, isSynthetic := linksim.ParseFirstHeader(delivery.Body); isSynthetic && !s.isJoining && !s.schedule.Slow {
		segmentIndex, _, _ := linksim.SplitPartIndex(body.Index)
		if encodedAt := w.plan.ComputeEncodingTime(body.Series, segmentIndex); encodedAt > s.join.ArrivedAt {
			measured.encoderLag = now - encodedAt
		}
	}
	// Only the broadcaster's worker knows when a segment was saved. Its viewers stand for all shards.
	if shards.GetHome() == w.config.Index && measured.encoderLag > 0 {
		if availableAt, found := w.recorder.GetAvailableAt(name, delivery.Number); found {
			measured.lag, measured.lagWeight = now-w.clock.ConvertToElapsed(availableAt), int64(shards.Count)
		}
	}
	w.meter.recordDelivery(measured)
	if s.isJoining {
		s.join.Latency = now - s.join.ArrivedAt
		w.meter.recordJoin(s.join, s.trace.Swap(nil).finishJoin(), delivery.Server, stream.GetSegmentBytes())
	}
	if s.displacingEvent != workload.None {
		w.meter.recordResume(s.displacingEvent, s.server, now)
	}
	s.endInterruption(now, delivery.Server)
	s.isJoining, s.isMoving, s.displacingEvent, s.server = false, false, workload.None, delivery.Server
	s.isBatched.Store(s.announcedRaid == nil)
}

// recordIncomplete counts a join or a resume that never completed as infinite. A resume that the
// viewer's own departure or the end of the run cut short within the 6 s bound is not counted.
func (s *viewerSession) recordIncomplete() {
	w := s.worker
	if w.clock.GetElapsed()-outageEffectTime > s.interruptedAt {
		s.endInterruption(workload.Never, "")
	}
	if raid := s.announcedRaid; raid != nil && !s.isJoining {
		s.beginJoin(raid.At, raid.Stream, true)
	}
	if s.isJoining {
		s.join.Latency = workload.Never
		w.meter.recordJoin(s.join, result.JoinStages{}, "", w.scenario.Streams[s.stream].GetSegmentBytes())
	}
	if s.displacingEvent != workload.None && w.clock.GetElapsed() > w.scenario.Events[s.displacingEvent].At+outageEffectTime {
		w.meter.recordResume(s.displacingEvent, s.server, workload.Never)
	}
}

// outageEffectTime is how long after a kill or a pause a client's failure is attributed to it.
const outageEffectTime = 6 * time.Second

// findRecentOutage returns the index of the newest kill or pause within outageEffectTime before
// at, or workload.None.
func findRecentOutage(scenario *workload.Scenario, at time.Duration) int {
	for index := len(scenario.Events) - 1; index >= 0; index-- {
		event := &scenario.Events[index]
		if isOutage(event) && event.At <= at && at <= event.At+outageEffectTime {
			return index
		}
	}
	return workload.None
}
