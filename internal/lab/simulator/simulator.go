package simulator

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	stepDuration = 5 * time.Millisecond
	// barrierInterval is how late an event may reach another region's calendar.
	barrierInterval = 2 * stepDuration
	// bootDuration lets the directory nodes hear from all servers and regions before the ramp.
	bootDuration = 2 * time.Second
	// segmentsStartAt is when streams begin to save segments. Before it, the warm-up runs only
	// the control plane, and a join ends at admission.
	segmentsStartAt = -4 * time.Second
	// completionTimeout is how long after the measured period a join may still complete.
	completionTimeout = 10 * time.Second
)

// Options configure a simulation.
type Options struct {
	Policy baseline.Selection
	Access workload.Access
	// DirectoryCount is the number of directory nodes per region.
	DirectoryCount int
	// The initial audience joins during Ramp, and the measured period starts Settle later.
	Ramp   time.Duration
	Settle time.Duration
	// StandbyPreparation may be "" for PrepareNothing.
	StandbyPreparation StandbyPreparation
	// ReportProgress, if set, is called once per virtual second with the virtual time.
	ReportProgress func(now time.Duration)
}

// simulation is the state that all regions share. It changes only at a barrier.
type simulation struct {
	scenario *workload.Scenario
	options  Options
	startAt  time.Duration
	now      time.Duration // The time of the last barrier.
	random   *rand.Rand

	regions       []*region
	roundTrips    [][]time.Duration
	roster        *cluster.Roster
	serversByID   map[cluster.NodeID]*server
	nodesByID     map[cluster.NodeID]*node
	streams       []*stream
	streamsByName map[string]*stream
	viewers       []*viewer

	// actions run at the first barrier at or after their time.
	actions         map[int64][]func()
	samples         []report.ClusterSample
	boundSamplesBps []int64
	unmodeledEvents []string
	hasFaults       bool
}

// SimulateWorkload runs scenario and returns its report.
func SimulateWorkload(ctx context.Context, scenario *workload.Scenario, options Options) (*report.Report, error) {
	if options.DirectoryCount < 1 || options.Ramp <= 0 || options.Settle < -segmentsStartAt {
		return nil, fmt.Errorf("directory count is %d, ramp %v and settle %v, expected at least 1, more than 0s and at least %v",
			options.DirectoryCount, options.Ramp, options.Settle, -segmentsStartAt)
	}
	if err := options.Access.ValidateAccess(); err != nil {
		return nil, err
	}
	options.Access = options.Policy.AdaptAccess(options.Access)
	wallStart := time.Now()
	s := newSimulation(scenario, options)
	for ; s.now < scenario.Duration || (s.now < scenario.Duration+completionTimeout && s.hasPendingJoins()); s.now += barrierInterval {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		s.runBarrier()
		var group sync.WaitGroup
		for _, r := range s.regions {
			group.Go(r.runUntilBarrier)
		}
		group.Wait()
	}
	s.runBarrier()
	return s.buildReport(time.Since(wallStart)), nil
}

func newSimulation(scenario *workload.Scenario, options Options) *simulation {
	startAt := -(bootDuration + options.Ramp + options.Settle).Round(time.Second)
	s := &simulation{
		scenario: scenario, options: options, startAt: startAt, now: startAt,
		random:        rand.New(rand.NewPCG(scenario.Seed, 1<<32)),
		serversByID:   make(map[cluster.NodeID]*server),
		nodesByID:     make(map[cluster.NodeID]*node),
		streamsByName: make(map[string]*stream),
		actions:       make(map[int64][]func()),
	}
	for index := range scenario.Regions {
		s.regions = append(s.regions, newRegion(s, index))
		s.roundTrips = append(s.roundTrips, make([]time.Duration, len(scenario.Regions)))
		for other := range scenario.Regions {
			s.roundTrips[index][other] = scenario.ComputeRoundTrip(index, other)
		}
	}
	s.updateRoster()
	s.assignGateways()
	for _, r := range s.regions {
		r.neighbors = slices.DeleteFunc(slices.Clone(s.regions), func(other *region) bool { return other == r })
		slices.SortStableFunc(r.neighbors, func(a, b *region) int { return cmp.Compare(r.getRoundTrip(a), r.getRoundTrip(b)) })
	}
	s.addStreams()
	s.addViewers()
	s.addEvents()
	var group sync.WaitGroup
	for _, r := range s.regions {
		group.Go(r.startNodes)
	}
	group.Wait()
	return s
}

// addAction runs action at a barrier, where it may use the state of every region.
func (s *simulation) addAction(at time.Duration, action func()) {
	index := int64((max(at, s.now) - s.startAt + barrierInterval - 1) / barrierInterval)
	s.actions[index] = append(s.actions[index], action)
}

func (s *simulation) runBarrier() {
	barrierIndex := int64((s.now - s.startAt) / barrierInterval)
	for index := 0; index < len(s.actions[barrierIndex]); index++ {
		s.actions[barrierIndex][index]()
	}
	delete(s.actions, barrierIndex)
	for _, r := range s.regions {
		r.outboxes, r.sentEvents = r.sentEvents, r.outboxes
		if s.now%roomInterval == 0 {
			r.updateRoom()
		}
	}
	if s.now%time.Second != 0 {
		return
	}
	if s.now > 0 && s.now <= s.scenario.Duration {
		s.samples = append(s.samples, s.sampleCluster())
	}
	if s.isMeasured(s.now) && s.now%boundSampleInterval == 0 {
		s.sampleIntercontinentalBound()
	}
	if s.options.ReportProgress != nil {
		s.options.ReportProgress(s.now)
	}
}

func (s *simulation) hasPendingJoins() bool {
	return slices.ContainsFunc(s.regions, func(r *region) bool { return r.pendingJoinCount > 0 })
}

func (s *simulation) getInitialWindowBytes() int64 {
	return linksim.ComputeInitialWindow(s.options.Access.InitialWindow)
}

func (s *simulation) isMeasured(at time.Duration) bool { return at >= 0 && at < s.scenario.Duration }

// convertTime returns the wall-clock form of at that a placement.Policy takes.
func convertTime(at time.Duration) time.Time { return time.Unix(1<<30, int64(at)) }

// getClientRoundTrip returns the round-trip time between a client in from and a node in to.
func getClientRoundTrip(from, to *region) time.Duration {
	return linksim.ClientRoundTrip + from.getRoundTrip(to)
}
