package timetable

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/google/pprof/profile"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/workload"
)

// RoleWorker is the role of a load worker.
const RoleWorker cluster.Role = "worker"

// maxRecordedFunctions bounds HostRecord.Functions for each role.
const maxRecordedFunctions = 100

// Prefixes of the counters that come from profiles. Each sample counts once under both.
const (
	counterPurpose  = "purpose/"
	counterActivity = "activity/"
)

const counterReplicaSeconds = "replica seconds"

// HostRecord holds what one host has measured.
type HostRecord struct {
	Host    int
	Machine Machine
	// Requests holds the start of the nodes and their repairs.
	Requests Requests
	// Roles has the sums of the host's processes, and is indexed like Phases.
	Roles []map[cluster.Role]telemetry.Counters
	// Functions has the profiled time from the measured period on, by the innermost function of this module.
	Functions map[cluster.Role]telemetry.Counters
}

// NewHostRecord returns a record without measurements.
func NewHostRecord(host int, phases Phases) *HostRecord {
	record := &HostRecord{Host: host, Functions: make(map[cluster.Role]telemetry.Counters)}
	for range phases {
		record.Roles = append(record.Roles, make(map[cluster.Role]telemetry.Counters))
	}
	return record
}

func addCounters[Key comparable](sums map[Key]telemetry.Counters, key Key, added telemetry.Counters) {
	counters := sums[key]
	counters.AddCounters(added)
	sums[key] = counters
}

// AddSamples adds all samples of one process, in order. Each counts in the phase that contains the middle of its second.
func (r *HostRecord) AddSamples(phases Phases, clock plan.Clock, role cluster.Role, samples []telemetry.Sample) {
	repair := Request{Latency: workload.Never, Server: workload.None}
	isRepairing := false
	for _, sample := range samples {
		at := clock.ConvertToElapsed(sample.At)
		if index, found := phases.FindIndex(at - time.Second/2); found {
			addCounters(r.Roles[index], role, sample.Counters)
			r.Roles[index][role][counterReplicaSeconds] += int64(sample.ReplicaCount)
		}
		switch {
		case sample.UnrepairedCount > 0 && !isRepairing:
			isRepairing, repair.StartedAt = true, at-min(sample.RepairAge, time.Second)
		case sample.UnrepairedCount == 0 && isRepairing:
			isRepairing = false
			r.Requests.RecordRequest(phases, r.Host, KindRepair, Request{repair.StartedAt, at - repair.StartedAt, workload.None}, nil)
		}
	}
	if isRepairing {
		r.Requests.RecordRequest(phases, r.Host, KindRepair, repair, nil)
	}
}

// AddReturn records how long a server took to admit a viewer after its fault had ended at endedAt.
// It skips the sample whose second may have begun before that.
func (r *HostRecord) AddReturn(phases Phases, clock plan.Clock, endedAt time.Duration, samples []telemetry.Sample) {
	request := Request{StartedAt: endedAt, Latency: workload.Never, Server: workload.None}
	for _, sample := range samples {
		if at := clock.ConvertToElapsed(sample.At); at >= endedAt+time.Second && sample.Counters[telemetry.CounterAdmissions] > 0 {
			request.Latency = at - endedAt
			break
		}
	}
	r.Requests.RecordRequest(phases, r.Host, KindReturn, request, nil)
}

// AddProfiles adds the profiles of one process. request has one period for each phase after the first. A process that
// was paused or killed lacks some, and its role's other processes stand for it.
func (r *HostRecord) AddProfiles(phases Phases, role cluster.Role, request *telemetry.Profile) {
	for index := 1; index < len(phases); index++ {
		encoded, _ := os.ReadFile(request.GetCPUPath(index - 1))
		parsed, err := profile.ParseData(encoded)
		if err != nil {
			continue
		}
		counters, functions := make(telemetry.Counters), make(telemetry.Counters)
		for _, sample := range parsed.Sample {
			var stack []string
			for _, location := range sample.Location {
				for _, line := range location.Line {
					stack = append(stack, line.Function.Name)
				}
			}
			microseconds := time.Duration(sample.Value[1]).Microseconds()
			counters[counterPurpose+classifyPurpose(role, stack)] += microseconds
			counters[counterActivity+classifyActivity(stack)] += microseconds
			functions[findOwnFunction(stack)] += microseconds
		}
		addCounters(r.Roles[index], role, counters)
		if phases[index].From >= 0 {
			addCounters(r.Functions, role, functions)
		}
	}
}

// TrimFunctions joins the cheapest functions of each role, to bound the size of the record.
func (r *HostRecord) TrimFunctions() {
	for _, functions := range r.Functions {
		names := sortDescending(functions)
		for _, name := range names[min(len(names), maxRecordedFunctions):] {
			amount := functions[name]
			delete(functions, name)
			functions[otherFunctions] += amount
		}
	}
}

const otherFunctions = "all others"

func sortDescending[Amount cmp.Ordered](amounts map[string]Amount) []string {
	return slices.SortedFunc(maps.Keys(amounts), func(a, b string) int {
		return cmp.Or(cmp.Compare(amounts[b], amounts[a]), cmp.Compare(a, b))
	})
}
