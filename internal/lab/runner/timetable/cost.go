package timetable

import (
	"maps"
	"slices"
	"strings"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
)

const (
	microsecondsPerSecond = 1e6
	// microsecondsPerTick converts the times of a machineSecond.
	microsecondsPerTick = 1e4
)

// cost holds CPU time in microseconds, socket writes, and their bytes.
type cost struct{ cpu, writes, bytes float64 }

func (c cost) addScaled(other cost, factor float64) cost {
	return cost{c.cpu + factor*other.cpu, c.writes + factor*other.writes, c.bytes + factor*other.bytes}
}

// divideCPUTime divides the exact CPU time of counters in the proportions of its profiled counters with prefix.
func divideCPUTime(counters telemetry.Counters, prefix string) map[string]float64 {
	shares, profiled := make(map[string]float64), 0.0
	for name, amount := range counters {
		if name, found := strings.CutPrefix(name, prefix); found {
			shares[name], profiled = float64(amount), profiled+float64(amount)
		}
	}
	total := float64(counters[telemetry.CounterUserTime] + counters[telemetry.CounterSystemTime])
	if profiled == 0 {
		return map[string]float64{purposeUnprofiled: total}
	}
	for name := range shares {
		shares[name] *= total / profiled
	}
	return shares
}

// listCosts returns the costs of role in a phase, by purpose.
func (f *formatter) listCosts(phase int, role cluster.Role) map[string]cost {
	counters, costs := f.roles[phase][role], make(map[string]cost)
	for purpose, microseconds := range divideCPUTime(counters, counterPurpose) {
		costs[purpose] = cost{cpu: microseconds}
	}
	for name, count := range counters {
		if class, found := strings.CutPrefix(name, telemetry.CounterWrites); found {
			purpose := classifyWrites(role, class)
			costs[purpose] = costs[purpose].addScaled(cost{writes: float64(count), bytes: float64(counters[telemetry.CounterBytes+class])}, 1)
		}
	}
	return costs
}

func isTestBed(purpose string) bool {
	return purpose == purposeEmulator || purpose == purposeMeasurement
}

func listRoles() []cluster.Role {
	return []cluster.Role{cluster.RoleServer, cluster.RoleDirectory, cluster.RoleMetadata, RoleWorker}
}

// splitCosts returns the total of role without the test bed, and the test bed's part.
func (f *formatter) splitCosts(phase int, role cluster.Role) (own, testBed cost) {
	for purpose, amount := range f.listCosts(phase, role) {
		if isTestBed(purpose) {
			testBed = testBed.addScaled(amount, 1)
		} else {
			own = own.addScaled(amount, 1)
		}
	}
	return own, testBed
}

func (f *formatter) sumOwners(phase int) (product, load, testBed cost) {
	for _, role := range listRoles() {
		own, inside := f.splitCosts(phase, role)
		if testBed = testBed.addScaled(inside, 1); role == RoleWorker {
			load = own
		} else {
			product = product.addScaled(own, 1)
		}
	}
	return product, load, testBed
}

func (f *formatter) writeMachines() {
	f.beginTable("Machines",
		"Percent of all cores' time, until 90% of the hosts had finished. Sending is the part of the kernel's time that profiles show in writes "+
			"to sockets, plus interrupts. The last columns overlap the others: the share of time in which a host had a thread waiting for a core, "+
			"and the milliseconds of a disk commit.",
		"Phase", "Seconds", "Computing", "Sending", "Other kernel", "Disk", "Stolen", "Idle", "Run queue", "Commit")
	for index, phase := range f.phases {
		end := f.findBulkEnd(index)
		sum, secondCount := f.sumMachines(phase.From, end)
		activities := make(map[string]float64)
		for _, counters := range f.roles[index] {
			for activity, microseconds := range divideCPUTime(counters, counterActivity) {
				activities[activity] += microseconds
			}
		}
		whole, _ := f.sumMachines(phase.From, phase.To)
		kernel := max(float64(whole[columnSystem])*microsecondsPerTick,
			activities[activitySending]+activities[activityDisk]+activities[activityKernel])
		getPercent := func(column int) float64 { return 100 * sum.computeShare(sum[column]) }
		sending, disk := getPercent(columnSystem)*divide(activities[activitySending], kernel),
			getPercent(columnSystem)*divide(activities[activityDisk], kernel)
		f.writeRow(phase.formatLabel(), (end - phase.From).Seconds(), getPercent(columnUser), sending+getPercent(columnInterrupt),
			getPercent(columnSystem)-sending-disk, disk+getPercent(columnDiskWait), getPercent(columnStolen), getPercent(columnIdle),
			divide(float64(sum[columnPressure]), float64(secondCount)),
			divide(f.sumCounter(index, telemetry.CounterCommitTime), f.sumCounter(index, telemetry.CounterCommits))/1000)
	}
}

func (f *formatter) writeOwners() {
	f.beginTable("Product, load generator and test bed",
		"Busy cores, and in parentheses threads that waited for a core. The test bed is the emulator and the "+
			"measurement inside the processes, and all else on the hosts, such as tunnels. Packets beyond the writes are mostly acknowledgements. "+
			"All TCP packets include a tunnel's own; link packets are those sent on the device that connects the hosts.",
		"Phase", "Servers", "Directory nodes", "etcd", "Load generator", "Test bed inside", "Test bed outside",
		"Product writes/s", "Load writes/s", "All TCP packets/s", "Lost/s", "Link packets/s", "Server context switches/s",
		"Load context switches/s")
	for index, phase := range f.phases {
		seconds := f.getSeconds(index)
		formatCores := func(microseconds float64) string {
			return formatNumber(divide(microseconds/microsecondsPerSecond, seconds))
		}
		getSwitchRate := func(role cluster.Role) float64 {
			return divide(float64(f.roles[index][role][telemetry.CounterSwitches]), seconds)
		}
		cells := []any{phase.formatLabel()}
		product, load, testBed := f.sumOwners(index)
		for _, role := range listRoles() {
			own, _ := f.splitCosts(index, role)
			cells = append(cells, formatCores(own.cpu)+" ("+formatCores(float64(f.roles[index][role][telemetry.CounterRunQueueTime]))+")")
		}
		sum, _ := f.sumMachines(phase.From, phase.To)
		outside := max(float64(sum.getBusyTime())*microsecondsPerTick-product.cpu-load.cpu-testBed.cpu, 0)
		f.writeRow(append(cells, formatCores(testBed.cpu), formatCores(outside), divide(product.writes, seconds), divide(load.writes, seconds),
			divide(float64(sum[columnPackets]), seconds), divide(float64(sum[columnLosses]), seconds),
			divide(float64(sum[columnLinkPackets]), seconds), getSwitchRate(cluster.RoleServer), getSwitchRate(RoleWorker))...)
	}
}

func (f *formatter) writePurposes() {
	columns := []any{"Role", "Purpose"}
	for _, phase := range f.phases {
		columns = append(columns, phase.formatLabel())
	}
	for _, measure := range []struct {
		title, note string
		getAmount   func(cost) float64
	}{
		{"CPU time by purpose", "Milliseconds a second, of all processes.", func(c cost) float64 { return c.cpu / 1000 }},
		{"Writes by purpose", "Socket writes a second, of all processes.", func(c cost) float64 { return c.writes }},
		{"Bytes by purpose", "Real kilobytes a second, of all processes.", func(c cost) float64 { return c.bytes / 1000 }},
	} {
		f.beginTable(measure.title, measure.note, columns...)
		for _, role := range listRoles() {
			totals, costs := make(map[string]float64), make([]map[string]cost, len(f.phases))
			for index := range f.phases {
				costs[index] = f.listCosts(index, role)
				for purpose, amount := range costs[index] {
					totals[purpose] += measure.getAmount(amount)
				}
			}
			maps.DeleteFunc(totals, func(_ string, total float64) bool { return total == 0 })
			for _, purpose := range sortDescending(totals) {
				cells := []any{role, purpose}
				for index := range f.phases {
					cells = append(cells, divide(measure.getAmount(costs[index][purpose]), f.getSeconds(index)))
				}
				f.writeRow(cells...)
			}
		}
	}
}

// computePurposeCost returns the servers' cost of purposes. The time of socket writes is divided by their count, and
// that of the peer transport by the count of writes between nodes. With hasOverhead, the time that serves all purposes is
// divided in proportion to theirs.
func computePurposeCost(costs map[string]cost, hasOverhead bool, purposes ...string) cost {
	var selected, specific, shared cost
	var peerWrites, selectedPeerWrites float64
	for purpose, amount := range costs {
		switch {
		case isTestBed(purpose):
		case slices.Contains([]string{purposeGarbage, purposeRuntime, purposeTransport, purposeOther}, purpose):
			shared = shared.addScaled(amount, 1)
		default:
			specific = specific.addScaled(amount, 1)
		}
		isSelected := slices.Contains(purposes, purpose)
		if isSelected {
			selected = selected.addScaled(amount, 1)
		}
		if slices.Contains([]string{purposeSave, purposeHolderControl, purposeHeartbeats, purposeReplica, purposeProofs}, purpose) {
			if peerWrites += amount.writes; isSelected {
				selectedPeerWrites += amount.writes
			}
		}
	}
	selected.cpu += costs[purposePeers].cpu * divide(selectedPeerWrites, peerWrites)
	selected.cpu += costs[purposeWrites].cpu * divide(selected.writes, specific.writes+shared.writes)
	if hasOverhead {
		selected.cpu *= 1 + divide(shared.cpu, specific.cpu)
	}
	return selected
}

func (f *formatter) writeUnitCosts() {
	f.beginTable("Cost of one operation",
		"The servers' microseconds for its purposes (with their part of garbage collection, scheduler and transport); writes; bytes. "+
			"A save includes the heartbeats. Copy and replica divide the same cost, with proofs: by the copied segments, and by the seconds of all "+
			"replicas, origins included. The last column divides everything by the deliveries.",
		"Phase", "Deliveries/s", "Saves/s", "Copies/s", "Delivery", "Save", "Copy", "Replica", "Handshake", "Product µs; load µs; TCP packets; link packets")
	for index := 1; index < len(f.phases); index++ {
		servers, seconds, costs := f.roles[index][cluster.RoleServer], f.getSeconds(index), f.listCosts(index, cluster.RoleServer)
		deliveries, saves := f.sumCounter(index, telemetry.CounterDeliveries), f.sumCounter(index, telemetry.CounterSaves)
		copies := float64(servers[telemetry.CounterCopiedBytes]) / float64(f.Plan.SegmentBytes)
		formatCost := func(count float64, purposes ...string) string {
			if count == 0 {
				return ""
			}
			direct, full := computePurposeCost(costs, false, purposes...), computePurposeCost(costs, true, purposes...)
			return formatNumber(direct.cpu/count) + " (" + formatNumber(full.cpu/count) + "); " + formatNumber(direct.writes/count) + "; " +
				formatNumber(direct.bytes/count)
		}
		product, load, _ := f.sumOwners(index)
		sum, _ := f.sumMachines(f.phases[index].From, f.phases[index].To)
		f.writeRow(f.phases[index].formatLabel(), deliveries/seconds, saves/seconds, copies/seconds, formatCost(deliveries, purposeDelivery),
			formatCost(saves, purposeSave, purposeHeartbeats, purposeHolderControl),
			formatCost(copies, purposeReplica, purposeProofs),
			formatCost(float64(servers[counterReplicaSeconds]), purposeReplica, purposeProofs),
			formatCost(float64(servers[telemetry.CounterHandshakes]), purposeHandshakes),
			formatNumber(divide(product.cpu, deliveries))+"; "+formatNumber(divide(load.cpu, deliveries))+"; "+
				formatNumber(divide(float64(sum[columnPackets]), deliveries))+"; "+formatNumber(divide(float64(sum[columnLinkPackets]), deliveries)))
	}
}
