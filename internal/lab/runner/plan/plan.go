// Package plan derives the layout and the timeline of a lab run from its settings. Every process
// on every host computes the same plan, so hosts need no channel between them.
package plan

import (
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/workload"
)

// ReferenceSegmentBytes is the full size of a segment at 6 Mbit/s.
const ReferenceSegmentBytes = 1_500_000

// Spec holds the settings that all hosts of a run share.
type Spec struct {
	// Workload is the text of the workload file.
	Workload []byte
	Scale    float64
	// Seed replaces the file's seed if it is not nil.
	Seed *uint64
	// RandomFaultInterval is the mean time between added random faults, or 0 for none.
	RandomFaultInterval time.Duration
	Policy              baseline.Flags
	Access              workload.Access
	// SegmentBytes is the size on the wire of a segment of ReferenceSegmentBytes.
	SegmentBytes int
	// CoalesceResponses is linksim.Options.CoalesceResponses.
	CoalesceResponses bool
	// ReadInterval is the interval at which workers read the sockets of viewers that are being served.
	ReadInterval time.Duration
	// WarmUp is the time from LoadStart to the measured period, or 0 to derive it from the counts.
	WarmUp time.Duration
	Hosts  []string
	// LoadHostCount is the number of leading hosts that run the workers and no node. If it is 0,
	// every host runs both.
	LoadHostCount int
	// DirectoryHosts gives each directory node one of the last hosts, which runs nothing else. It
	// keeps the packets of all joins from competing with other traffic. It is off because it takes
	// up to 42 hosts. Turn it on above about 100 hosts if their packet rate is
	// limited. See journal/scale-runs.md.
	DirectoryHosts bool
	// MetadataHosts does the same for each metadata node, whose packet rate grows with the fleet. It is
	// off because it takes up to 5 hosts. Turn it on above about 500 nodes. See journal/scale-runs.md.
	MetadataHosts bool
	// InterleaveRegions spreads the nodes of each region over as many hosts as possible, so that all
	// hosts share the load of a regional raid or an evacuation. It is off because traffic inside a
	// region then always crosses the real network, and a lost host takes less of one region. Turn it
	// on when the hosts' CPU limits a run. See journal/scale-runs.md.
	InterleaveRegions bool
	// LoadStart is when the workers begin, in whole seconds. All nodes are ready by then.
	LoadStart time.Time
}

// Plan is immutable, except that a run on one host sets LoadStart once its nodes are ready.
type Plan struct {
	Spec
	Scenario *workload.Scenario
	// Nodes holds the metadata nodes, then the directory nodes, then the servers.
	Nodes    []Node
	Timeline Timeline
	// BackgroundWorkers run the lookups, and every stream except those that a raid goes to.
	BackgroundWorkers WorkerPool
	raidWorkers       WorkerPool
	// arrivalWorkers, if there are any, run the viewers that join the other streams during the measured period.
	arrivalWorkers WorkerPool
}

// New validates spec and derives its plan.
func New(spec Spec) (*Plan, error) {
	if len(spec.Hosts) == 0 || len(slices.Compact(slices.Sorted(slices.Values(spec.Hosts)))) != len(spec.Hosts) {
		return nil, fmt.Errorf("hosts are %q, expected one or more distinct names", spec.Hosts)
	}
	if spec.LoadHostCount < 0 || spec.LoadHostCount >= len(spec.Hosts) {
		return nil, fmt.Errorf("load-hosts is %d, expected 0 to %d", spec.LoadHostCount, len(spec.Hosts)-1)
	}
	if spec.SegmentBytes < linksim.MinBodyBytes || spec.SegmentBytes > ReferenceSegmentBytes {
		return nil, fmt.Errorf("segment-bytes is %d, expected %d to %d", spec.SegmentBytes, linksim.MinBodyBytes, ReferenceSegmentBytes)
	}
	if err := spec.Access.ValidateAccess(); err != nil {
		return nil, err
	}
	policy, err := spec.Policy.ResolvePolicy()
	if err != nil {
		return nil, err
	}
	spec.Access = policy.AdaptAccess(spec.Access)
	file, err := workload.ParseFile(spec.Workload)
	if err != nil {
		return nil, fmt.Errorf("workload: %w", err)
	}
	if spec.Seed != nil {
		file.Seed = *spec.Seed
	}
	if err := addRandomFaults(file, spec.RandomFaultInterval); err != nil {
		return nil, err
	}
	p := &Plan{Spec: spec}
	if p.Scenario, err = workload.NewScenario(file, spec.Scale); err != nil {
		return nil, err
	}
	if p.countSharedHosts() <= spec.LoadHostCount {
		return nil, fmt.Errorf("directory-hosts and metadata-hosts take %d of %d hosts and leave none for the servers", len(p.Hosts)-p.countSharedHosts(), len(p.Hosts))
	}
	if err := p.checkScaledUnits(); err != nil {
		return nil, err
	}
	if err := p.placeNodes(); err != nil {
		return nil, err
	}
	if err := p.checkHostTargets(); err != nil {
		return nil, err
	}
	p.sizeWorkerPools()
	p.Timeline, err = p.buildTimeline()
	return p, err
}

func (p *Plan) checkScaledUnits() error {
	for _, stream := range p.Scenario.Streams {
		if bodyBytes := p.ShrinkSize(stream.GetSegmentBytes()); bodyBytes < linksim.MinBodyBytes {
			return fmt.Errorf("segment-bytes %d leaves %d bytes for a segment at %d bit/s, expected at least %d",
				p.SegmentBytes, bodyBytes, stream.BitrateBps, linksim.MinBodyBytes)
		}
	}
	return nil
}

func (p *Plan) checkHostTargets() error {
	for _, event := range p.Scenario.Events {
		if host := event.Target.Host; host != workload.None && (host < p.LoadHostCount || host >= len(p.Hosts)) {
			return fmt.Errorf("the event at %v targets host %d, expected %d to %d", event.At, host, p.LoadHostCount, len(p.Hosts)-1)
		}
	}
	return nil
}

// ShrinkSize converts a full-size byte count or bit rate to the units that the nodes see.
func (p *Plan) ShrinkSize(fullSize int64) int64 {
	return fullSize * int64(p.SegmentBytes) / ReferenceSegmentBytes
}

// HasNodeTarget reports whether event is a fault that hits nodes.
func HasNodeTarget(event workload.Event) bool {
	return slices.Contains([]workload.EventType{workload.EventKill, workload.EventPause, workload.EventPartition, workload.EventCPULimit}, event.Type)
}
