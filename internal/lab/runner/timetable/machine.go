package timetable

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/timing"
)

// Columns of a machineSecond. Times are in hundredths of a second, summed over the cores.
const (
	columnUser = iota
	columnSystem
	columnInterrupt
	columnDiskWait
	columnStolen
	columnIdle
	// columnPressure is the time in which some thread waited for a core. It is not summed over the cores.
	columnPressure
	columnPackets
	// columnLosses counts retransmits and drops.
	columnLosses
	// columnLinkPackets counts the packets sent on the device that leads to the other hosts.
	columnLinkPackets
	columnCount
)

// machineSecond holds a host's counters for one second, or their sum for several.
type machineSecond [columnCount]int64

func (s *machineSecond) addScaled(other machineSecond, factor int64) {
	for column, amount := range other {
		s[column] += factor * amount
	}
}

func (s *machineSecond) getBusyTime() int64 {
	return s[columnUser] + s[columnSystem] + s[columnInterrupt]
}

// computeShare returns the ratio of amount to the time of all cores.
func (s *machineSecond) computeShare(amount int64) float64 {
	return divide(float64(amount), float64(s.getBusyTime()+s[columnDiskWait]+s[columnStolen]+s[columnIdle]))
}

// Machine holds the kernel's counters of one host.
type Machine struct {
	// FirstSecond is the Unix time at which Seconds[0] begins.
	FirstSecond int64
	Seconds     []machineSecond
}

// SampleMachine samples until ctx ends. A second in which it could not run is empty, and counts in the next.
// peerHost is another host of the run, if it has several.
func SampleMachine(ctx context.Context, peerHost string) (Machine, error) {
	device := findRouteDevice(ctx, peerHost)
	machine := Machine{FirstSecond: time.Now().Unix()}
	previous, err := readMachineTotals(device)
	for err == nil && timing.SleepFor(ctx, time.Until(time.Unix(machine.FirstSecond+int64(len(machine.Seconds))+1, 0))) {
		var totals machineSecond
		totals, err = readMachineTotals(device)
		second := totals
		second.addScaled(previous, -1)
		for machine.FirstSecond+int64(len(machine.Seconds))+1 < time.Now().Unix() {
			machine.Seconds = append(machine.Seconds, machineSecond{})
		}
		if err == nil {
			machine.Seconds, previous = append(machine.Seconds, second), totals
		}
	}
	return machine, err
}

// findRouteDevice returns the name of the network device whose address reaches host, or "" if that is unknown. It sends no packet to host.
func findRouteDevice(ctx context.Context, host string) string {
	socket, err := new(net.Dialer).DialContext(ctx, "udp", net.JoinHostPort(host, strconv.Itoa(plan.ClockPort)))
	if err != nil {
		return ""
	}
	defer socket.Close()
	devices, _ := net.Interfaces()
	for _, device := range devices {
		addresses, _ := device.Addrs()
		for _, address := range addresses {
			if subnet, isIP := address.(*net.IPNet); isIP && subnet.IP.Equal(socket.LocalAddr().(*net.UDPAddr).IP) {
				return device.Name
			}
		}
	}
	return ""
}

func readMachineTotals(device string) (machineSecond, error) {
	system, systemErr := procfs.NewDefaultFS()
	self, selfErr := procfs.Self()
	if err := errors.Join(systemErr, selfErr); err != nil {
		return machineSecond{}, fmt.Errorf("open /proc: %w", err)
	}
	stat, statErr := system.Stat()
	status, statusErr := self.NewStatus()
	network, networkErr := telemetry.ReadHostTotals()
	totals := machineSecond{columnPackets: int64(network.SentPacketCount), columnLosses: int64(network.RetransmitCount + network.DropCount)}
	devices, devicesErr := self.NetDev()
	totals[columnLinkPackets] = int64(devices[device].TxPackets)
	for index, core := range stat.CPU {
		if slices.Contains(status.CpusAllowedList, uint64(index)) {
			for column, seconds := range []float64{core.User + core.Nice, core.System, core.IRQ + core.SoftIRQ, core.Iowait, core.Steal, core.Idle} {
				totals[column] += int64(100*seconds + 0.5)
			}
		}
	}
	if pressure, err := system.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil { // Not every kernel has it.
		totals[columnPressure] = int64(pressure.Some.Total / 10_000)
	}
	return totals, errors.Join(statErr, statusErr, networkErr, devicesErr)
}

// sumSeconds returns the sum and the count of the seconds that begin within [from, to), in Unix time.
func (m Machine) sumSeconds(from, to int64) (sum machineSecond, count int64) {
	for index, second := range m.Seconds {
		if at := m.FirstSecond + int64(index); at >= from && at < to {
			sum.addScaled(second, 1)
			count++
		}
	}
	return sum, count
}

// divide returns 0 for a denominator of 0.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
