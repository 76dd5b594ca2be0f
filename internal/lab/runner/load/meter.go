package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/runner/timetable"
	"bitlark.example/bitlark/internal/lab/workload"
)

// meter accumulates the figures of one worker. It is safe for concurrent use.
type meter struct {
	plan     *plan.Plan
	scenario *workload.Scenario
	clock    plan.Clock
	logger   *slog.Logger
	host     int
	phases   timetable.Phases
	// nodeIndexes maps a node ID to its index, and nearestRegions a region to its nearest other one.
	nodeIndexes    map[string]int
	nearestRegions []int
	// nodeNames maps a public address to the ID and the host of its node.
	nodeNames    map[string]string
	waitingCount atomic.Int64
	audienceSize atomic.Int64

	mu       sync.Mutex // Guards the fields below.
	figures  *result.ClientFigures
	load     telemetry.Load
	symptoms telemetry.Symptoms
	// total sums the loads of all samples.
	total telemetry.Load
}

type measuredDelivery struct {
	at                      time.Duration
	fullBytes, skippedCount int64
	isSlow                  bool
	// lag is the time since the segment was saved. It stands for lagWeight deliveries.
	lag       time.Duration
	lagWeight int64
	// encoderLag is the time since the encoder had the segment, or 0 if it is not measured.
	encoderLag time.Duration
}

type measuredUpload struct {
	// latency is from startedAt to the acknowledgement, or workload.Never.
	startedAt, latency time.Duration
	// transferTime is the least time that the body takes on the broadcaster's link.
	transferTime time.Duration
	// outageEvent is the index of the fault that forced a second attempt, or workload.None.
	outageEvent int
	// isFirst is true for a broadcaster's first upload.
	isFirst    bool
	wasRetried bool
}

func newMeter(p *plan.Plan, host int, logger *slog.Logger) *meter {
	m := &meter{
		plan: p, scenario: p.Scenario, clock: p.NewClock(), logger: logger, host: host, phases: timetable.ListPhases(p),
		nodeIndexes: make(map[string]int), nodeNames: make(map[string]string), figures: result.NewClientFigures(p.Scenario),
	}
	for index, node := range p.Nodes {
		m.nodeIndexes[string(node.ID)] = index
		for _, port := range []plan.Port{plan.PortPublic, plan.PortPriority} {
			m.nodeNames[node.GetAddress(port)] = fmt.Sprintf("%s@%d", node.ID, node.Host)
		}
	}
	for region := range p.Scenario.Regions {
		regions := p.ListNearestRegions(region)
		m.nearestRegions = append(m.nearestRegions, regions[min(1, len(regions)-1)])
	}
	return m
}

func (m *meter) isMeasured(at time.Duration) bool { return at >= 0 && at < m.scenario.Duration }

func (m *meter) completeSample(sample *telemetry.Sample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	sample.Load, sample.Symptoms = m.load, m.symptoms
	m.total.AddLoad(m.load)
	sample.Counters[telemetry.CounterDeliveries], sample.Counters[telemetry.CounterSaves] = m.total.DeliveryCount, m.total.UploadCount
	m.load, m.symptoms = telemetry.Load{}, telemetry.Symptoms{}
	sample.WaitingViewerCount, sample.AudienceSize = int(m.waitingCount.Load()), int(m.audienceSize.Load())
}

// recordLag records that a timer for scheduledAt has fired.
func (m *meter) recordLag(scheduledAt time.Duration) {
	lag := m.clock.GetElapsed() - scheduledAt
	m.mu.Lock()
	defer m.mu.Unlock()
	m.symptoms.MaxScheduleLag = max(m.symptoms.MaxScheduleLag, lag)
	if scheduledAt >= 0 {
		m.figures.ScheduleLag.RecordDuration(lag, 1)
	}
}

// recordExchange counts a request that has no response, or one with a server error, against its node.
func (m *meter) recordExchange(request *http.Request, response *http.Response) {
	if response == nil || response.StatusCode >= http.StatusInternalServerError {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.symptoms.FailedRequests.AddCount(m.nodeNames[request.URL.Host], 1)
	}
}

// recordJoin records the end of a join. server is "" if the viewer was never served.
func (m *meter) recordJoin(join report.Join, stages result.JoinStages, server string, fullBytes int64) {
	m.waitingCount.Add(-1)
	// The floor of the nearest other region is at most that of the nearest region with room.
	spillPath := linksim.Path{
		RoundTrip: linksim.ClientRoundTrip + m.scenario.ComputeRoundTrip(join.Region, m.nearestRegions[join.Region]),
		RateBps:   linksim.ReferenceRateBps, InitialWindow: m.plan.Access.InitialWindow, TLS: m.plan.Access.UsesTLS(),
	}
	var playlistTime time.Duration
	if stages[result.StagePlaylist] > 0 {
		playlistTime = 2 * spillPath.RoundTrip
	}
	serverIndex, isServed := m.nodeIndexes[server]
	if isRegionDown(m.scenario, join.Region, join.ArrivedAt) {
		join.FailedRegionFloor = playlistTime + linksim.ComputeJoinFloor(0, spillPath, fullBytes)
	} else if isServed && m.plan.Nodes[serverIndex].Region != join.Region {
		join.SpillFloor = playlistTime + linksim.ComputeJoinFloor(linksim.ClientRoundTrip+workload.LocalRoundTrip, spillPath, fullBytes)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recordJoinRequest(join, stages, server)
	if join.ArrivedAt < 0 {
		if !join.Slow && join.Latency > -join.ArrivedAt {
			m.figures.LateInitialViewerCount++
		}
		return
	}
	m.figures.Measurements.RecordJoin(m.scenario, join)
	switch {
	case !isServed || join.Slow:
	case join.Raid:
		m.figures.RaidJoins.RecordJoin(stages, m.host, serverIndex)
	default:
		m.figures.BackgroundJoins.RecordJoin(stages, m.host, serverIndex)
	}
}

// isRegionDown reports whether one event has paused or killed every node of region at time at.
func isRegionDown(scenario *workload.Scenario, region int, at time.Duration) bool {
	return slices.ContainsFunc(scenario.Events, func(event workload.Event) bool {
		isPaused := event.Type == workload.EventPause && at < event.At+event.For
		isKilled := event.Type == workload.EventKill && (event.RestartAfter == 0 || at < event.At+event.RestartAfter)
		return (isPaused || isKilled) && at >= event.At && event.Target.IsWholeRegion() && event.Target.Region == region
	})
}

func (m *meter) recordConnection(at time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isMeasured(at) {
		m.figures.Measurements.Seconds[at/time.Second].ConnectionCount++
	}
}

func (m *meter) recordMissingEntryList() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.figures.MissingEntryListCount++
}

func (m *meter) recordDelivery(delivery measuredDelivery) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.load.DeliveryCount++
	if !m.isMeasured(delivery.at) {
		return
	}
	measurements := m.figures.Measurements
	measurements.RecordDeliveries(delivery.at, 1, delivery.fullBytes)
	if delivery.lagWeight > 0 {
		measurements.SavedToDelivered.RecordDuration(delivery.lag, delivery.lagWeight)
	}
	if delivery.encoderLag > 0 && !m.plan.Access.Parts { // recordPart replaces it.
		measurements.EncodedToDelivered.RecordDuration(delivery.encoderLag, 1)
	}
	if delivery.isSlow {
		measurements.SlowViewerSkippedSegmentCount += delivery.skippedCount
	} else {
		measurements.SkippedSegmentCount += delivery.skippedCount
	}
}

func (m *meter) recordMove(at time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isMeasured(at) {
		m.figures.Measurements.MovedViewerCount++
	}
}

func (m *meter) recordAdmittedRefusal(region int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.figures.AdmittedRefusalCounts[m.scenario.Regions[region].Name]++
}

// recordResume records the first segment, at resumedAt or never, of a viewer that event displaced from formerServer.
func (m *meter) recordResume(event int, formerServer string, resumedAt time.Duration) {
	latency := resumedAt
	if resumedAt != workload.Never {
		latency -= m.scenario.Events[event].At
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	report.RecordLatency(latency, &m.figures.Measurements.DisplacedResume, &m.figures.GetRecovery(event).Resume)
	if serverIndex, isKnown := m.nodeIndexes[formerServer]; isKnown {
		m.figures.GetRecovery(event).RecordFormerServer(serverIndex, latency)
	}
}

func (m *meter) recordUpload(upload measuredUpload) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if upload.latency != workload.Never {
		m.load.UploadCount++
	}
	measurements := m.figures.Measurements
	kind := timetable.KindUpload
	if upload.isFirst {
		kind = timetable.KindFirstSave
		report.RecordLatency(upload.latency, &measurements.FirstSave)
	} else if upload.wasRetried {
		kind = timetable.KindRetriedUpload
	}
	m.recordRequest(kind, upload.startedAt, upload.latency, "", nil)
	switch {
	case !m.isMeasured(upload.startedAt):
	case upload.outageEvent != workload.None:
		report.RecordLatency(upload.latency, &measurements.FailoverAcknowledgement, &m.figures.GetRecovery(upload.outageEvent).Acknowledgement)
	case upload.latency == workload.Never:
		measurements.UploadAcknowledgement.RecordInfinite()
	default:
		measurements.UploadAcknowledgement.RecordDuration(upload.latency-upload.transferTime, 1)
	}
}

func (m *meter) recordKeyRequest(latency time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	report.RecordLatency(latency, &m.figures.Measurements.KeyRequest)
	m.recordRequest(timetable.KindKey, m.clock.GetElapsed()-latency, latency, "", nil)
}

func (m *meter) recordLookup(latency time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	report.RecordLatency(latency, &m.figures.Measurements.Lookup)
	startedAt := m.clock.GetElapsed()
	if latency != workload.Never {
		startedAt -= latency
	}
	m.recordRequest(timetable.KindLookup, startedAt, latency, "", nil)
}

// recordRetry counts a failure after which the client of operation tries again.
func (m *meter) recordRetry(operation string, cause error) {
	m.countFailure(m.figures.RetryCounts, operation, cause)
}

// recordError counts a failure that the client could not handle.
func (m *meter) recordError(operation string, cause error) {
	m.countFailure(m.figures.ErrorCounts, operation, cause)
}

// countFailure logs only the 1st, 2nd, 4th and so on failure of each class and of each second.
func (m *meter) countFailure(counts map[string]int64, operation string, cause error) {
	class := operation + ": " + classifyFailure(cause)
	m.mu.Lock()
	counts[class]++
	m.load.RetryCount++
	m.symptoms.Retries.AddCount(class, 1)
	isLogged := bits.OnesCount64(uint64(counts[class])) == 1 || bits.OnesCount64(uint64(m.load.RetryCount)) == 1
	count := counts[class]
	if isResourceFailure(cause) {
		m.figures.ResourceFailureCount++
	}
	m.mu.Unlock()
	if isLogged {
		m.logger.Warn(class, "run_time", m.clock.GetElapsed().Round(time.Millisecond), "count", count, "error", cause)
	}
}

// isResourceFailure reports whether the worker itself ran out of files or ports.
func isResourceFailure(cause error) bool {
	return errors.Is(cause, syscall.EMFILE) || errors.Is(cause, syscall.ENFILE) || errors.Is(cause, syscall.EADDRNOTAVAIL)
}

// classifyFailure maps cause to one of a bounded set of names.
func classifyFailure(cause error) string {
	if problem, isProblem := errors.AsType[*client.Problem](cause); isProblem {
		return fmt.Sprintf("%d %s", problem.Status, problem.Type)
	}
	if code, isSystemError := errors.AsType[syscall.Errno](cause); isSystemError {
		return code.Error()
	}
	for _, known := range []error{client.ErrStalled, client.ErrDigestMismatch, client.ErrSegmentDropped, context.DeadlineExceeded} {
		if errors.Is(cause, known) {
			return known.Error()
		}
	}
	return "other"
}
