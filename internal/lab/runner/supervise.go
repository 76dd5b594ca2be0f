package runner

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/process"
	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
)

const (
	// The logs of all processes of a run share totalLogBytes.
	totalLogBytes = 24 << 20
	// quotedLogLines is how much of its log the description of a crash quotes.
	quotedLogLines = 12
	maxThreadCount = 4
)

// supervisedProcess is a node or a worker, with its log and samples across restarts.
type supervisedProcess struct {
	name    string
	role    cluster.Role
	options process.Options
	log     *process.Log
	series  *telemetry.Series
	// profile is nil unless the process has a profile for each phase.
	profile *telemetry.Profile

	mu      sync.Mutex // Guards the fields below.
	child   *process.Child
	crashes []string
}

func (h *host) addProcess(name string, role cluster.Role) *supervisedProcess {
	supervised := &supervisedProcess{
		name: name, role: role, series: &telemetry.Series{},
		log: process.NewLog(totalLogBytes / (len(h.plan.Nodes) + h.plan.GetWorkerCount())),
	}
	// Many processes share the host's cores, and idle threads that spin would take them from busy ones.
	command, environment := "node", []string{"GOMAXPROCS=" + strconv.Itoa(min(maxThreadCount, runtime.GOMAXPROCS(0)))}
	executable := cmp.Or(h.options.NodeExecutable, h.options.Executable)
	if role == result.RoleWorker {
		executable, command = h.options.Executable, "worker"
	}
	supervised.options = process.Options{
		Executable: executable, Arguments: []string{command}, Directory: filepath.Join(h.directory, name),
		Environment: environment, Output: supervised.series, Log: supervised.log,
	}
	h.processes = append(h.processes, supervised)
	return supervised
}

// startProcess starts the process with config on its standard input, unless it is running.
func (s *supervisedProcess) startProcess(config any) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.child != nil && !s.child.HasExited() {
		return nil
	}
	s.crashes, s.child = s.listCrashesLocked(), nil
	if err := os.MkdirAll(s.options.Directory, 0o700); err != nil {
		return fmt.Errorf("start %s: %w", s.name, err)
	}
	var err error
	if s.child, err = process.StartChild(s.options); err != nil {
		return err
	}
	return s.child.SendMessage(config)
}

// getRunningChild returns nil if the process is not running.
func (s *supervisedProcess) getRunningChild() *process.Child {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.child == nil || s.child.HasExited() {
		return nil
	}
	return s.child
}

func (s *supervisedProcess) killProcess() {
	if child := s.getRunningChild(); child != nil {
		child.KillProcess()
	}
}

// listCrashes describes each exit that neither a fault caused nor the end of a worker's load.
func (s *supervisedProcess) listCrashes() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listCrashesLocked()
}

func (s *supervisedProcess) listCrashesLocked() []string {
	if s.child == nil || !s.child.HasExitedByItself() || (s.role == result.RoleWorker && s.child.WaitForExit() == nil) {
		return s.crashes
	}
	log := strings.TrimSpace(s.log.String())
	lines := strings.Split(log, "\n")
	lines = lines[max(len(lines)-quotedLogLines, 0):]
	if start := max(strings.LastIndex(log, "panic: "), strings.LastIndex(log, "fatal error: ")); start >= 0 {
		lines = strings.Split(log[start:], "\n")
		lines = lines[:min(len(lines), quotedLogLines)]
	}
	crash := fmt.Sprintf("%s exited by itself (%v): %s", s.name, s.child.WaitForExit(), strings.Join(lines, "\n"))
	return append(s.crashes[:len(s.crashes):len(s.crashes)], crash)
}

// summarizeUsage returns the resource use that the samples of period show. A process that is
// short of CPU time sends fewer samples, each of which covers more time.
func (s *supervisedProcess) summarizeUsage(host int, samples []telemetry.Sample, period time.Duration) result.ProcessUsage {
	usage := result.ProcessUsage{ID: s.name, Role: s.role, Host: host}
	for _, sample := range samples {
		cores := float64(sample.CPUTime) / float64(time.Second)
		usage.MeanCores += cores / period.Seconds()
		usage.ControlBytesPerSecond += float64(sample.ControlBytes) / period.Seconds()
		usage.PeakCores, usage.PeakMemoryBytes = max(usage.PeakCores, cores), max(usage.PeakMemoryBytes, sample.MemoryBytes)
	}
	return usage
}
