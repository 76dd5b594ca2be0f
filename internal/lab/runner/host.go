package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/lab/labtls"
	"bitlark.example/bitlark/internal/lab/runner/fault"
	"bitlark.example/bitlark/internal/lab/runner/labnode"
	"bitlark.example/bitlark/internal/lab/runner/load"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/runner/timetable"
)

const (
	// workerStartTime lets the workers compute their schedules before the load starts.
	workerStartTime = 500 * time.Millisecond
	// workerStopTimeout bounds the workers' last fetches and the writing of their results.
	workerStopTimeout = 2 * time.Minute
)

// Options holds the settings of one host.
type Options struct {
	HostIndex int
	// Executable has the subcommands "node" and "worker".
	Executable string
	// NodeExecutable, if not empty, replaces Executable for the nodes.
	NodeExecutable string
	// Secret is the cluster secret and the admin token. All hosts must have the same.
	Secret string
	// DataDirectory is where the run creates, and finally removes, a directory of its own.
	DataDirectory string
	// Rejoin restarts the nodes of a run in progress, on the data that an earlier process has left.
	Rejoin bool
	// LogDirectory, if not empty, receives the log of each process.
	LogDirectory string
	// RecordHistory and Profile add the workers' exchanges, and profiles of the measured period,
	// to LogDirectory.
	RecordHistory, Profile bool
	// ProfileStride, if positive, replaces Profile with a CPU profile for each phase, of one process in that many.
	ProfileStride int
	// ResultPath, if not empty, receives the result as soon as this host's workers have exited.
	ResultPath string
	Progress   io.Writer
}

type host struct {
	options   Options
	plan      *plan.Plan
	clock     plan.Clock
	directory string
	identity  *labtls.Identity
	// files holds the paths that all nodes share.
	files      labnode.Files
	controller *controller
	fleet      *fleet
	workers    []*supervisedProcess
	// processes holds the nodes and the workers.
	processes []*supervisedProcess

	nodesStartedAt, nodesReadyAt time.Time
}

// Run runs this host's share of p and returns its result. If p.LoadStart is zero, Run sets it
// once the nodes are ready. No child process outlives the call.
func Run(ctx context.Context, p *plan.Plan, options Options) (merger *result.Merger, err error) {
	if options.HostIndex < 0 || options.HostIndex >= len(p.Hosts) {
		return nil, fmt.Errorf("host-index is %d, expected 0 to %d", options.HostIndex, len(p.Hosts)-1)
	}
	if options.Rejoin && len(p.ListWorkers(options.HostIndex)) > 0 {
		return nil, fmt.Errorf("host %d runs load workers, so it cannot rejoin", options.HostIndex)
	}
	h := &host{options: options, plan: p}
	if h.identity, err = labtls.DeriveIdentity(options.Secret); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, h.releaseResources()) }()
	if err := h.createDirectories(); err != nil {
		return nil, err
	}
	if h.controller, err = newController(p, options, h.identity); err != nil {
		return nil, err
	}
	h.fleet = h.newFleet()
	samplingContext, stopSampling := context.WithCancel(ctx)
	var sampling sync.WaitGroup
	defer sampling.Wait()
	defer stopSampling()
	var machine timetable.Machine
	var machineErr error
	nextHost := h.plan.Hosts[(h.options.HostIndex+1)%len(h.plan.Hosts)]
	sampling.Go(func() { machine, machineErr = timetable.SampleMachine(samplingContext, nextHost) })
	if err := h.startProcesses(ctx); err != nil {
		return nil, err
	}
	part := h.runLoad(ctx)
	if ctx.Err() != nil {
		return nil, fmt.Errorf("run was interrupted: %w", context.Cause(ctx))
	}
	stopSampling()
	sampling.Wait()
	if machineErr != nil {
		part.Failures = append(part.Failures, machineErr.Error())
	}
	part.HostRecords = []*timetable.HostRecord{h.buildRecord(machine, part.Faults)}
	if merger, err = h.mergeResults(part); err == nil && options.ResultPath != "" {
		err = merger.WriteFile(options.ResultPath)
	}
	// Fetches of other hosts may still need this host's nodes.
	if len(p.Hosts) > 1 {
		h.clock.SleepUntil(ctx, p.GetEndTime()+load.FetchRetryTime)
	}
	return merger, err
}

// startProcesses starts the workers as soon as the start time of the load is known, because their
// schedules take seconds to compute at full scale.
func (h *host) startProcesses(ctx context.Context) error {
	startNodes := func() error { return h.startNodes(ctx) }
	steps := []func() error{h.startWorkers, startNodes, h.requestNodeProfiles}
	if h.plan.LoadStart.IsZero() {
		steps = []func() error{startNodes, h.startWorkers, h.requestNodeProfiles}
	}
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

func (h *host) startWorkers() error {
	if h.plan.LoadStart.IsZero() {
		h.plan.LoadStart = time.Now().Add(workerStartTime + time.Second).Truncate(time.Second)
	}
	h.clock = h.plan.NewClock()
	for _, index := range h.plan.ListWorkers(h.options.HostIndex) {
		worker := h.addProcess(fmt.Sprintf("worker-%d", index), result.RoleWorker)
		h.workers = append(h.workers, worker)
		config := load.Config{
			Spec: h.plan.Spec, Index: index, AdminToken: h.options.Secret,
			ResultPath: h.getResultPath(worker), Profile: h.assignProfile(worker, index),
		}
		if h.options.RecordHistory {
			config.HistoryPath = h.getLogPath(worker.name + ".history.jsonl")
		}
		if err := worker.startProcess(config); err != nil {
			return err
		}
	}
	return nil
}

func (h *host) requestNodeProfiles() error {
	for _, node := range h.fleet.nodes {
		index := slices.Index(h.plan.Nodes, node.Node)
		if err := node.sendCommand(labnode.Command{Profile: h.assignProfile(node.supervisedProcess, index)}); err != nil {
			return err
		}
	}
	return nil
}

// runLoad injects the faults and observes the cluster until the workers have exited.
func (h *host) runLoad(ctx context.Context) *result.Part {
	part := &result.Part{Spec: h.plan.Spec, Hosts: []int{h.options.HostIndex}}
	part.Seconds = make([]telemetry.Load, (h.plan.Scenario.Duration+time.Second-1)/time.Second)
	monitor := &monitor{host: h}
	injector := &fault.Injector{
		Plan: h.plan, Host: h.options.HostIndex, Fleet: h.fleet, GetStream: h.controller.getStream, OnChange: monitor.printEvent,
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { monitor.printProgress(loadContext) })
	tasks.Go(func() { part.RaidSamples = monitor.sampleRaidStream(loadContext) })
	tasks.Go(func() {
		for second, cpuTime := range h.fleet.sampleCPUTime(loadContext, h.clock, h.plan.Scenario.Duration) {
			part.Seconds[second].NodeCPUTime = cpuTime
		}
	})
	usage := result.HostUsage{Host: h.options.HostIndex}
	var faultErr, counterErr, clockErr error
	tasks.Go(func() { part.Faults, faultErr = injector.Run(loadContext) })
	tasks.Go(func() {
		usage.Seconds, counterErr = telemetry.SampleHost(loadContext, h.clock, h.plan.Scenario.Duration)
	})
	tasks.Go(func() { usage.ClockOffset, clockErr = h.measureClockOffset(loadContext) })
	waitContext, cancel := context.WithDeadline(ctx, h.clock.ConvertToTime(h.plan.GetEndTime()+workerStopTimeout))
	defer cancel()
	for _, worker := range h.workers {
		if child := worker.getRunningChild(); child != nil {
			stopKill := context.AfterFunc(waitContext, child.KillProcess)
			_ = child.WaitForExit() // mergeResults reports a failed worker.
			stopKill()
		}
	}
	h.clock.SleepUntil(ctx, h.plan.GetEndTime())
	stopLoad()
	tasks.Wait()
	part.HostUsages = []result.HostUsage{usage}
	if err := errors.Join(faultErr, counterErr, clockErr); err != nil {
		part.Failures = append(part.Failures, err.Error())
	}
	return part
}

// measureClockOffset compares the clock of this host with that of the first host, until ctx ends.
func (h *host) measureClockOffset(ctx context.Context) (telemetry.ClockOffset, error) {
	first := plan.Node{HostName: h.plan.Hosts[0], BasePort: plan.ClockPort}
	switch {
	case len(h.plan.Hosts) == 1:
		return telemetry.ClockOffset{}, nil
	case h.options.HostIndex == 0:
		return telemetry.ClockOffset{}, telemetry.ServeClock(ctx, first.GetListenAddress(0), h.clock.GetTime)
	default:
		return telemetry.MeasureClockOffset(ctx, first.GetAddress(0), h.clock.GetTime)
	}
}

func (h *host) mergeResults(part *result.Part) (*result.Merger, error) {
	merger := result.NewMerger(h.plan)
	// The sample that a process takes in the first half of a second describes the previous second.
	from := h.clock.ConvertToTime(time.Second)
	period := time.Duration(len(part.Seconds)) * time.Second
	for _, supervised := range h.processes {
		samples := supervised.series.ListSamples(from, from.Add(period))
		for _, sample := range samples {
			part.Seconds[sample.At.Sub(from)/time.Second].AddLoad(sample.Load)
		}
		part.Processes = append(part.Processes, supervised.summarizeUsage(h.options.HostIndex, samples, period))
		part.Failures = append(part.Failures, supervised.listCrashes()...)
	}
	for _, worker := range h.workers {
		workerPart, err := result.ReadFile(h.getResultPath(worker))
		if err == nil {
			err = merger.AddPart(workerPart)
		}
		if err != nil {
			part.Failures = append(part.Failures, fmt.Sprintf("%s has no result: %v", worker.name, err))
		}
	}
	part.HostUsages[0].ScheduleLag = merger.ComputeScheduleLag()
	return merger, merger.AddPart(part)
}
