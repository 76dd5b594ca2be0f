package timetable

import (
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/limit"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
)

const listedFunctionCount = 12

// writeLimits compares the measured period with a trivial program.
func (f *formatter) writeLimits() {
	if f.Limits == nil {
		return
	}
	costs, counts := make(map[string]cost), make(telemetry.Counters)
	var product, floor float64
	for index, phase := range f.phases {
		if phase.From < 0 {
			continue
		}
		for purpose, amount := range f.listCosts(index, cluster.RoleServer) {
			costs[purpose] = costs[purpose].addScaled(amount, 1)
		}
		counts.AddCounters(f.roles[index][cluster.RoleServer])
		counts.AddCounters(f.roles[index][RoleWorker])
		own, _, _ := f.sumOwners(index)
		product += own.cpu
	}
	f.beginTable("The limit", "One operation of a trivial program, and of the servers in the measured period, with their overhead. "+
		"The last row has the cores for all of these operations, and those of the whole product.",
		"Operation", "Least µs", "System calls", "Writes", "Packets of both ends", "Bytes", "Measured µs", "Measured writes", "Ratio of µs")
	for _, operation := range []struct {
		name     string
		least    limit.Cost
		count    float64
		purposes []string
	}{
		{"delivery", f.Limits.Delivery, float64(counts[telemetry.CounterDeliveries]), []string{purposeDelivery}},
		{"save", f.Limits.Save, float64(counts[telemetry.CounterSaves]), []string{purposeSave, purposeHeartbeats, purposeHolderControl}},
		{"copy", f.Limits.Copy, float64(counts[telemetry.CounterCopiedBytes]) / float64(f.Plan.SegmentBytes),
			[]string{purposeReplica, purposeProofs}},
		{"handshake", f.Limits.Handshake, float64(counts[telemetry.CounterHandshakes]), []string{purposeHandshakes}},
	} {
		least, measured := operation.least, computePurposeCost(costs, true, operation.purposes...)
		floor += least.Microseconds * operation.count
		f.writeRow(operation.name, least.Microseconds, least.SystemCalls, least.Writes, least.Packets, least.Bytes,
			divide(measured.cpu, operation.count), divide(measured.writes, operation.count),
			divide(measured.cpu, operation.count*least.Microseconds))
	}
	period := float64(f.Plan.Scenario.Duration.Microseconds())
	f.writeRow("cores", floor/period, "", "", "", "", product/period, "", divide(product, floor))
}

func (f *formatter) writeFunctions() {
	roles := make(roleCounters)
	for _, host := range f.Hosts {
		for role, functions := range host.Functions {
			addCounters(roles, role, functions)
		}
	}
	f.beginTable("Costliest functions", "Percent of the role's profiled time, with the libraries and the kernel that the function calls.",
		"Role", "Function", "Percent")
	for _, role := range []cluster.Role{cluster.RoleServer, cluster.RoleDirectory, RoleWorker} {
		var total int64
		for _, microseconds := range roles[role] {
			total += microseconds
		}
		delete(roles[role], otherFunctions)
		names := sortDescending(roles[role])
		for _, name := range names[:min(len(names), listedFunctionCount)] {
			f.writeRow(role, "`"+name+"`", 100*float64(roles[role][name])/float64(total))
		}
	}
}
