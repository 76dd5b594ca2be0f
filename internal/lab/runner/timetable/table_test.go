package timetable

import (
	"encoding/json"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/limit"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/plan/plantest"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/workload"
)

const raidPhase = 4

func newPlan(t *testing.T) *plan.Plan {
	t.Helper()
	return plantest.NewPlan(t, "at: 10s, type: raid, to: {viewers: 10}, viewers: 20, over: 5s",
		"at: 20s, type: partition, target: {region: 1}, for: 15s")
}

// newRecord returns a host with two cores, which spend each second alike.
func newRecord(p *plan.Plan, host int, second machineSecond) *HostRecord {
	record := NewHostRecord(host, ListPhases(p))
	record.Machine = Machine{FirstSecond: p.LoadStart.Unix(), Seconds: slices.Repeat([]machineSecond{second}, 100)}
	return record
}

// expectRows formats input after a JSON round trip, as in a merge.
func expectRows(t *testing.T, input Input, expectedRows ...string) {
	t.Helper()
	decoded := Input{Plan: input.Plan, Faults: input.Faults, Limits: input.Limits}
	encoded, err := json.Marshal([]any{input.Requests, input.Hosts})
	if err == nil {
		err = json.Unmarshal(encoded, &[]any{&decoded.Requests, &decoded.Hosts})
	}
	if err != nil {
		t.Fatal(err)
	}
	actual := FormatTables(decoded)
	for _, expected := range expectedRows {
		if !strings.Contains(actual, expected) {
			t.Errorf("tables lack %q:\n%s", expected, actual)
		}
	}
}

func TestPhasesCoverTheRun(t *testing.T) {
	phases := ListPhases(newPlan(t))
	var labels []string
	for index, phase := range phases {
		if labels = append(labels, phase.formatLabel()); index > 0 && phase.From != phases[index-1].To {
			t.Errorf("phase %d begins at %v, expected %v", index, phase.From, phases[index-1].To)
		}
	}
	expected := []string{"fleet start", "broadcast starts", "viewer ramp", "0 s steady", "10 s raid", "20 s partition", "35 s recovery"}
	if !slices.Equal(labels, expected) {
		t.Errorf("phases are %q, expected %q", labels, expected)
	}
	if _, found := phases.FindIndex(time.Minute); found {
		t.Error("the end of the measured period has a phase")
	}
}

func TestFinishTimesAndTheirCause(t *testing.T) {
	p := newPlan(t)
	usual := machineSecond{columnUser: 60, columnIdle: 140, columnPackets: 1000}
	for cause, last := range map[string]machineSecond{
		"slower machine":     {columnUser: 60, columnStolen: 40, columnIdle: 100},
		"more work":          {columnUser: 150, columnIdle: 50},
		"lost packets":       {columnUser: 60, columnIdle: 140, columnPackets: 1000, columnLosses: 50},
		"waiting for others": usual,
	} {
		input := Input{Plan: p}
		for host := range 10 { // The hosts finish at 5.0, 5.1 and so on to 5.8 s, and at 8 s.
			request, second := Request{StartedAt: 14800*time.Millisecond + time.Duration(host)*time.Second/10, Latency: time.Second / 5}, usual
			if request.Server = workload.None; host == 9 {
				request.StartedAt, request.Latency, second = 15*time.Second, 3*time.Second, last
			}
			var worker Requests
			worker.RecordRequest(ListPhases(p), host, KindRaidJoin, request, nil)
			worker.RecordRequest(ListPhases(p), host, KindRaidJoin, Request{10 * time.Second, time.Second / 10, workload.None}, nil)
			input.Requests.MergeRequests(worker)
			input.Hosts = append(input.Hosts, newRecord(p, host, second))
		}
		expectRows(t, input, "| 10 s raid | raid join | 10 | 5.10 | 5.40 | 5.80 | 8.00 | 1 x "+cause+" | Began at 5.00, on host 9",
			"| 100; 3002 (20) |")
	}
}

func TestFaultCountsOnlyEarlyFailuresAndShowsUnservedOnes(t *testing.T) {
	p := newPlan(t)
	input := Input{Plan: p, Faults: []Fault{{Nodes: []cluster.NodeID{p.Nodes[0].ID}, Start: 20 * time.Second, End: 35 * time.Second}}}
	recordResume := func(host int, startedAt, latency time.Duration) {
		input.Requests.RecordRequest(ListPhases(p), host, KindResume, Request{startedAt, latency, workload.None}, nil)
	}
	recordResume(1-p.Nodes[0].Host, 22*time.Second, time.Second)
	recordResume(1-p.Nodes[0].Host, 31*time.Second, time.Second)
	recordResume(1-p.Nodes[0].Host, 24*time.Second, workload.Never)
	recordResume(p.Nodes[0].Host, 23*time.Second, workload.Never)
	expectRows(t, input, "| 20 s partition | resume | 2 | 1.00 | 3.00 | never | never | 1 x fault |", "| 1001; unserved (4) |", "| 2 of 3 |")
}

func TestResumeLimitIsAtLeastTheFastestJoin(t *testing.T) {
	p := newPlan(t)
	input := Input{Plan: p}
	input.Requests.RecordRequest(ListPhases(p), 0, KindResume, Request{22 * time.Second, 0, workload.None}, nil)
	input.Requests.RecordRequest(ListPhases(p), 0, KindJoin, Request{22 * time.Second, time.Second / 5, workload.None}, nil)
	expectRows(t, input, "| 20 s partition | resume | 1 | 0.20 |")
}

func TestPeerTransportIsDividedByWritesBetweenNodes(t *testing.T) {
	costs := map[string]cost{purposeDelivery: {writes: 96}, purposeSave: {writes: 1}, purposeProofs: {writes: 3}, purposePeers: {cpu: 400}}
	for purpose, expected := range map[string]float64{purposeDelivery: 0, purposeSave: 100, purposeProofs: 300} {
		if actual := computePurposeCost(costs, true, purpose).cpu; actual != expected {
			t.Errorf("CPU time of %s = %v, expected %v", purpose, actual, expected)
		}
	}
}

func TestRouteDeviceOfLoopbackAddress(t *testing.T) {
	if device, err := net.InterfaceByName(findRouteDevice(t.Context(), "127.0.0.1")); err != nil || device.Flags&net.FlagLoopback == 0 {
		t.Errorf("device of 127.0.0.1 = %v, %v, expected the loopback device", device, err)
	}
}

func TestJoinSplitAddsUp(t *testing.T) {
	p := newPlan(t)
	input := Input{Plan: p, Hosts: []*HostRecord{newRecord(p, 0, machineSecond{})}}
	input.Hosts[0].Roles[raidPhase][cluster.RoleServer] = telemetry.Counters{
		telemetry.CounterFirstQueueTime: 8000, telemetry.CounterFirstBodies: 4,
	}
	for index := range 100 {
		const unit = time.Millisecond
		split := JoinSplit{Connection: 20 * unit, Handshake: 21 * unit, Lookup: 30 * unit, RoundTrip: 22 * unit, Hold: 5 * unit, Body: 102 * unit}
		if index == 0 {
			split.Hold += 500 * unit
		}
		input.Requests.RecordRequest(ListPhases(p), 0, KindRaidJoin, Request{11 * time.Second, 195*unit + split.Hold, workload.None}, &split)
	}
	expectRows(t, input, "| raid join | 100 | 0 | 20.0 | 21.0 | 30.0 | 22.0 | 8.0 | 2.0 | 102 | 205 |",
		"| slowest 1% | 1 | 0 | 20.0 | 21.0 | 30.0 | 22.0 | 503 | 2.0 | 102 | 700 |")
}

func TestCostsScaleProfilesToExactTime(t *testing.T) {
	p := newPlan(t)
	second := machineSecond{
		columnUser: 80, columnSystem: 40, columnInterrupt: 10, columnDiskWait: 4, columnStolen: 6, columnIdle: 60, columnPressure: 25, columnPackets: 700,
		columnLinkPackets: 300,
	}
	profiled, other := newRecord(p, 0, second), newRecord(p, 1, second)
	// In the raid's 10 s, each host's servers take 5 s. One has a profile, of half of that time.
	totals := telemetry.Counters{
		telemetry.CounterUserTime: 3e6, telemetry.CounterSystemTime: 2e6, telemetry.CounterRunQueueTime: 1e6,
		telemetry.CounterCopiedBytes: 250 * 1500, telemetry.CounterSwitches: 50,
		"writes/client": 1000, "bytes/client": 8e5, "writes/ingest-save-0": 500, "bytes/ingest-save-0": 1e5, "writes/replica-control": 500,
	}
	for _, record := range []*HostRecord{profiled, other} {
		addCounters(record.Roles[raidPhase], cluster.RoleServer, totals)
		record.Roles[raidPhase][RoleWorker] = telemetry.Counters{
			telemetry.CounterUserTime: 2e6, telemetry.CounterDeliveries: 1000, telemetry.CounterSaves: 100,
		}
	}
	addCounters(profiled.Roles[raidPhase], cluster.RoleServer, telemetry.Counters{
		"purpose/delivery": 5e5, "purpose/save": 5e5, "purpose/socket writes": 5e5, "purpose/garbage collection": 75e4,
		"purpose/link emulator": 25e4,
		"activity/computing":    2e6, "activity/sending": 5e5,
	})
	expectRows(t, Input{Plan: p, Hosts: []*HostRecord{profiled, other}, Limits: &limit.Report{Delivery: limit.Cost{Microseconds: 90}}},
		"| 10 s raid | 10.0 | 40.0 | 10.0 | 15.0 | 2.0 | 3.0 | 30.0 | 25.0 | 0 |",
		"| 10 s raid | 0.9 (0.2) | 0 (0) | 0 (0) | 0.4 (0) | 0.1 | 1.2 | 400 | 0 | 1400 | 0 | 600 | 10.0 | 0 |",
		"| server | garbage collection | 0 | 0 | 0 | 0 | 300 | 0 | 0 |",
		"| 10 s raid | 200 | 20.0 | 50.0 | 1500 (2250); 1.0; 800 | 12500 (18750); 5.0; 1000 | 1000 (1500); 2.0; 0 |  |  | 4500; 2000; 7.0; 3.0 |",
		"| delivery | 90.0 | 0 | 0 | 0 | 0 | 2250 | 1.0 | 25.0 |", "| cores | 0.003 |  |  |  |  | 0.15 |  | 50.0 |")
}

func TestSamplesCountInThePhaseOfTheirSecond(t *testing.T) {
	p := newPlan(t)
	clock, record := p.NewClock(), newRecord(p, 0, machineSecond{})
	var samples []telemetry.Sample
	for second := 10; second <= 24; second++ {
		sample := telemetry.Sample{
			At: clock.ConvertToTime(time.Duration(second)*time.Second + time.Second/4), Counters: telemetry.Counters{"user": 1},
		}
		if second == 22 || second == 23 {
			sample.UnrepairedCount = 1
		}
		samples = append(samples, sample)
	}
	record.AddSamples(ListPhases(p), clock, cluster.RoleServer, samples)
	admitted := telemetry.Counters{telemetry.CounterAdmissions: 1}
	record.AddReturn(ListPhases(p), clock, 35*time.Second, []telemetry.Sample{
		{At: clock.ConvertToTime(19 * time.Second), Counters: admitted}, {At: clock.ConvertToTime(36 * time.Second)},
		{At: clock.ConvertToTime(37 * time.Second), Counters: admitted},
	})
	for phase, expected := range map[int]int64{raidPhase - 1: 1, raidPhase: 10, raidPhase + 1: 4} {
		if actual := record.Roles[phase][cluster.RoleServer]["user"]; actual != expected {
			t.Errorf("phase %d has %d samples, expected %d", phase, actual, expected)
		}
	}
	expectRows(t, Input{Plan: p, Hosts: []*HostRecord{record}}, "| 20 s partition | repair | 1 | 2.00 | 4.25 | 4.25 | 4.25 |",
		"| 35 s recovery | return | 1 | 2.00 | 2.00 |")
}

func TestStacksAreClassified(t *testing.T) {
	const systemCall = "internal/runtime/syscall/linux.Syscall6 "
	for _, c := range []struct{ stack, purpose, activity string }{
		{"runtime.memmove ~delivery.(*poll).sendBody ~transport/httpserver.(*connection).serveRequest", purposeDelivery, activityComputing},
		{"runtime.gcAssistAlloc ~delivery.(*poll).sendBody", purposeGarbage, activityComputing},
		{"~lab/linksim.(*sender).enqueueData ~delivery.(*poll).sendBody", purposeEmulator, activityComputing},
		{systemCall + "internal/poll.(*FD).RawWrite ~transport/rawsocket.(*Conn).WriteAvailable ~lab/linksim.(*Emulator).handleTimer",
			purposeWrites, activitySending},
		{systemCall + "internal/poll.(*FD).Write ~streamlog/segmentlog.writeBatch", purposeSave, activityDisk},
		{systemCall + "crypto/tls.(*Conn).handshakeContext ~transport/httpserver.(*connection).runHandshake", purposeHandshakes, activityKernel},
		{"~replica.(*Replica).addProof ~streamlog.(*Service).handleTick", purposeProofs, activityComputing},
		{"~transport/rawsocket.(*Conn).writeBytes ~lab/linksim.(*Emulator).handleTimer", purposeWrites, activityComputing},
		{"~metadata.EntryHeader.FindSection ~streamlog.effects.WriteEntry", purposeSave, activityComputing},
		{"~jsonfile.ReplaceFile ~metadata.(*Membership).Run", purposeState, activityComputing},
		{"~cluster.NewRoster ~metadata.(*Membership).Run", purposeEtcd, activityComputing},
		{"~transport/peer.readFrame ~transport/peer.(*session).runSession", purposePeers, activityComputing},
		{"runtime.futex runtime.schedule", purposeRuntime, activityKernel},
	} {
		stack := strings.Fields(strings.ReplaceAll(c.stack, "~", modulePrefix+"internal/"))
		if purpose, activity := classifyPurpose(cluster.RoleServer, stack), classifyActivity(stack); purpose != c.purpose ||
			activity != c.activity {
			t.Errorf("%s is %s and %s, expected %s and %s", c.stack, purpose, activity, c.purpose, c.activity)
		}
	}
}
