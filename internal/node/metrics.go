package node

import (
	"cmp"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/cluster"
)

// GetVersion returns the module version that the Go toolchain has recorded in the executable.
func GetVersion() string {
	if info, found := debug.ReadBuildInfo(); found {
		return cmp.Or(info.Main.Version, "(devel)")
	}
	return "(devel)"
}

func (m *member) addGauge(name, help string, labels prometheus.Labels, getValue func() float64) {
	promauto.With(m.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "bitlark_node_" + name, Help: help, ConstLabels: labels}, getValue)
}

func (m *member) registerMetrics() {
	labels := prometheus.Labels{"id": string(m.self.ID), "role": string(m.self.Role), "region": m.self.Region, "version": GetVersion()}
	m.addGauge("info", "Always 1; the labels describe the node.", labels, func() float64 { return 1 })
	m.addGauge("etcd_contact_age_seconds", "Time since etcd last confirmed this node's lease.", nil,
		func() float64 { return time.Since(m.metadata.GetLastContact()).Seconds() })
	m.addFlagGauge("etcd_history_lost", "1 from the detection of an emptied or rolled-back etcd until its restore.", m.metadata.IsHistoryLost)
	if m.self.Role == cluster.RoleServer {
		m.addGauge("capacity_bps", "Configured egress capacity in bit/s.", nil, func() float64 { return float64(m.self.CapacityBps) })
	}
}

// addFlagGauge adds a gauge that is 1 while isSet returns true.
func (m *member) addFlagGauge(name, help string, isSet func() bool) {
	m.addGauge(name, help, nil, func() float64 {
		if isSet() {
			return 1
		}
		return 0
	})
}
