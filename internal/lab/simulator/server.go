package simulator

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/placement"
)

// The agent reports every placement.ReportInterval, and early after a refusal, a command or
// earlyReportAdmissionCount admissions.
const (
	reportCheckInterval       = placement.ReportInterval / 4
	earlyReportAdmissionCount = 8
)

// replicaRemovalDelay is the mean time until a server's periodic check removes an unused replica.
const replicaRemovalDelay = 50 * time.Millisecond

type server struct {
	node
	// directoryIndex is the directory node that the server asks first.
	directoryIndex int
	link           link
	budget         *admission.Budget
	// queue is nil if the scheduler is off.
	queue *egress.Queue[transfer]
	// queueNow is the last time given to queue, counted from the start of the simulation.
	queueNow  time.Duration
	hasQueued bool
	copyBps   int64

	standbyShares *placement.StandbyShares

	replicas    map[int]*replica // By stream index.
	connections map[*server]*peerConnection
	gateways    [][]*server // By region index. Immutable.

	changedReplicas []*replica
	reportedAt      time.Duration
	reportedLoad    placement.ServerLoad
	hasRunCommand   bool
	// needsCompleteReport is true until the server has reported on a new connection.
	needsCompleteReport bool
}

// resetState gives the server the state of a process that has just started.
func (s *server) resetState() {
	r := s.region
	*s = server{
		node: s.node, gateways: s.gateways, directoryIndex: r.random.IntN(r.simulation.options.DirectoryCount),
		link: newLink(s.member.CapacityBps, r.now), budget: admission.NewBudget(s.member.CapacityBps),
		replicas: make(map[int]*replica), connections: make(map[*server]*peerConnection),
		reportedAt: r.now - placement.ReportInterval, needsCompleteReport: true,
	}
	if !r.simulation.options.Policy.FairShare {
		s.queue = egress.NewQueue[transfer](s.member.CapacityBps)
	}
}

func (s *server) addCopyBps(deltaBps int64) {
	s.copyBps += deltaBps
	s.budget.SetCopyBps(s.copyBps)
}

// listReplicas returns the replicas in a deterministic order.
func (s *server) listReplicas() []*replica {
	var replicas []*replica
	for _, index := range slices.Sorted(maps.Keys(s.replicas)) {
		replicas = append(replicas, s.replicas[index])
	}
	return replicas
}

func (s *server) sendReportIfDue(at time.Duration) {
	s.budget.UpdateDisplacedDemand(convertTime(s.region.now))
	load := s.budget.GetLoad()
	load.AcceptsConnections = true
	isDue := at-s.reportedAt >= placement.ReportInterval || s.hasRunCommand || load.RefusedCount > s.reportedLoad.RefusedCount ||
		load.AdmittedCount-s.reportedLoad.AdmittedCount >= earlyReportAdmissionCount
	if !isDue || s.state != nodeRunning {
		return
	}
	s.reportedAt, s.reportedLoad, s.hasRunCommand = at, load, false
	serverReport := placement.ServerReport{Server: s.member.ID, Load: load, Complete: s.needsCompleteReport}
	for _, changed := range s.changedReplicas {
		changed.isChanged = false
		if current := s.replicas[changed.stream.index]; current == nil {
			serverReport.RemovedStreams = append(serverReport.RemovedStreams, changed.stream.location.Stream)
		}
	}
	if serverReport.Complete {
		s.changedReplicas, s.needsCompleteReport = s.listReplicas(), false
	}
	serverReport.Replicas = make([]placement.ReplicaReport, 0, len(s.changedReplicas))
	for _, changed := range s.changedReplicas {
		if !changed.isRemoved {
			serverReport.Replicas = append(serverReport.Replicas, changed.buildReport())
		}
	}
	s.changedReplicas = s.changedReplicas[:0]
	r := s.region
	if r.simulation.isMeasured(at) {
		r.controlCounts.ReportCount++
		r.controlCounts.ReplicaReportCount += int64(len(serverReport.Replicas))
	}
	for _, d := range r.directories {
		if d.state == nodeRunning {
			d.policy.ApplyReport(convertTime(r.now), &serverReport)
		}
	}
}

func (s *server) runCommand(at time.Duration, command placement.Command) {
	stream := s.region.simulation.streamsByName[command.Stream]
	if s.state != nodeRunning || !stream.location.Live {
		return
	}
	s.hasRunCommand = true
	target := s.replicas[stream.index]
	switch {
	case command.Kind == placement.CommandHold:
		if target == nil {
			target = s.addReplica(at, stream)
			target.setSources(at, command.Sources)
		}
		target.setDraining(false)
		target.holdUntil(at + command.HoldDuration)
	case target == nil:
	case command.Kind == placement.CommandDrain:
		target.setDraining(true)
		target.heldUntil = at
		target.holdUntil(at + replicaRemovalDelay)
	case command.Kind == placement.CommandSetSources && !target.isOrigin:
		target.proposeSources(at, command.Sources)
	}
}

// acquireReplica returns the replica of stream, which it starts if necessary.
func (s *server) acquireReplica(at time.Duration, stream *stream) *replica {
	existing := s.replicas[stream.index]
	if existing != nil {
		return existing
	}
	started := s.addReplica(at, stream)
	var sources []cluster.NodeID
	if d := s.getDirectory(); d != nil {
		sources = d.policy.ChooseSources(convertTime(s.region.now), s.region.random, stream.location.Stream, s.member.ID)
	}
	started.setSources(at+s.region.getRoundTrip(s.region), sources)
	return started
}
