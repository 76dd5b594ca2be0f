package telemetry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"bitlark.example/bitlark/internal/lab/runner/plan"
)

// HostSample holds the kernel's counters for one second of a whole host, other programs included.
type HostSample struct {
	BusyCores float64 `json:"busy_cores"`
	// StolenCores is the time in which the hypervisor ran something else.
	StolenCores         float64 `json:"stolen_cores,omitzero"`
	SentPacketCount     float64 `json:"sent_tcp_packets"`
	RetransmitCount     float64 `json:"retransmits,omitzero"`
	ListenOverflowCount float64 `json:"listen_overflows,omitzero"`
	// DropCount is the packets dropped at interfaces, and at the UDP sockets that tunnels use.
	DropCount float64 `json:"dropped_packets,omitzero"`
}

// AddScaled accumulates other, multiplied by factor.
func (s *HostSample) AddScaled(other HostSample, factor float64) {
	s.BusyCores += factor * other.BusyCores
	s.StolenCores += factor * other.StolenCores
	s.SentPacketCount += factor * other.SentPacketCount
	s.RetransmitCount += factor * other.RetransmitCount
	s.ListenOverflowCount += factor * other.ListenOverflowCount
	s.DropCount += factor * other.DropCount
}

// SampleHost returns one HostSample for each second from time 0 to duration, or until ctx ends.
func SampleHost(ctx context.Context, clock plan.Clock, duration time.Duration) ([]HostSample, error) {
	var samples []HostSample
	var previous HostSample
	for at := time.Duration(0); at <= duration && clock.SleepUntil(ctx, at); at += time.Second {
		totals, err := ReadHostTotals()
		if err != nil {
			return samples, fmt.Errorf("read the host's counters: %w", err)
		}
		if at > 0 {
			sample := totals
			sample.AddScaled(previous, -1)
			samples = append(samples, sample)
		}
		previous = totals
	}
	return samples, nil
}

// ReadHostTotals returns the counters since the host's start. One that the kernel lacks is 0.
func ReadHostTotals() (HostSample, error) {
	system, systemErr := procfs.NewDefaultFS()
	self, selfErr := procfs.Self()
	if err := errors.Join(systemErr, selfErr); err != nil {
		return HostSample{}, err
	}
	stat, statErr := system.Stat()
	protocols, protocolsErr := self.Snmp()
	extensions, extensionsErr := self.Netstat()
	devices, devicesErr := self.NetDev()
	getValue := func(counter *float64) float64 {
		if counter == nil {
			return 0
		}
		return *counter
	}
	cpu, deviceTotal := stat.CPUTotal, devices.Total()
	return HostSample{
		BusyCores: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, StolenCores: cpu.Steal,
		SentPacketCount: getValue(protocols.OutSegs), RetransmitCount: getValue(protocols.RetransSegs),
		ListenOverflowCount: getValue(extensions.ListenOverflows),
		DropCount:           float64(deviceTotal.RxDropped+deviceTotal.TxDropped) + getValue(protocols.Udp.RcvbufErrors) + getValue(protocols.Udp.SndbufErrors),
	}, errors.Join(statErr, protocolsErr, extensionsErr, devicesErr)
}
