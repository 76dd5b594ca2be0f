package directory

import (
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// lookupCounter is a counter that GetLookupCounts can read as well.
type lookupCounter struct{ atomic.Uint64 }

func (c *lookupCounter) Inc() { c.Add(1) }

type metrics struct {
	hostedLookups, redirectedLookups, spilledLookups, forwardedLookups lookupCounter
	refusedLookups, offlineLookups, failedLookups                      lookupCounter

	reportCount         prometheus.Counter
	commandCounts       map[placement.CommandKind]prometheus.Counter
	droppedCommandCount prometheus.Counter
	failedForwardCount  prometheus.Counter
}

func newMetrics(service *Service) *metrics {
	factory := promauto.With(service.options.Metrics)
	newOptions := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "bitlark_directory_" + name, Help: help}
	}
	commands := factory.NewCounterVec(newOptions("commands_total", "Commands queued for servers: hold, drain or set_sources."), []string{"kind"})
	m := &metrics{
		reportCount:         factory.NewCounter(newOptions("reports_total", "Server reports applied.")),
		droppedCommandCount: factory.NewCounter(newOptions("dropped_commands_total", "Commands dropped at a full queue.")),
		failedForwardCount:  factory.NewCounter(newOptions("forward_failures_total", "Forwarding attempts without a response.")),
		commandCounts: map[placement.CommandKind]prometheus.Counter{
			placement.CommandHold:       commands.WithLabelValues("hold"),
			placement.CommandDrain:      commands.WithLabelValues("drain"),
			placement.CommandSetSources: commands.WithLabelValues("set_sources"),
		},
	}
	for outcome, counter := range m.listLookupCounters() {
		options := newOptions("lookups_total", "Lookups of viewers and entry servers: hosted, redirected, spilled, forwarded, refused, offline or failed.")
		options.ConstLabels = prometheus.Labels{"outcome": outcome}
		factory.NewCounterFunc(options, func() float64 { return float64(counter.Load()) })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts(newOptions("reporting_servers", "Servers of the region with a recent report.")), func() float64 {
		service.mutex.Lock()
		defer service.mutex.Unlock()
		return float64(service.countReportingServers(time.Now()))
	})
	if service.options.Metrics != nil {
		service.options.Metrics.MustRegister(newLinkCollector(service))
	}
	return m
}

func (m *metrics) listLookupCounters() map[string]*lookupCounter {
	return map[string]*lookupCounter{
		"hosted":     &m.hostedLookups,
		"redirected": &m.redirectedLookups,
		"spilled":    &m.spilledLookups,
		"forwarded":  &m.forwardedLookups,
		"refused":    &m.refusedLookups,
		"offline":    &m.offlineLookups,
		"failed":     &m.failedLookups,
	}
}

// recordLookup takes a target with an empty ID for a refusal.
func (m *metrics) recordLookup(route placement.RouteRequest, target cluster.Member) {
	switch {
	case target.ID == "":
		m.refusedLookups.Inc()
	case target.ID == route.EntryServer:
		m.hostedLookups.Inc()
	case target.Role == cluster.RoleDirectory:
		m.forwardedLookups.Inc()
	case target.Region != route.Region:
		m.spilledLookups.Inc()
	default:
		m.redirectedLookups.Inc()
	}
}

func (m *metrics) recordLookupError(err error) {
	switch problem, _ := errors.AsType[*api.Problem](err); {
	case problem != nil && problem.Type == api.ProblemNoCapacity:
		m.refusedLookups.Inc()
	case problem != nil && problem.Status == http.StatusNotFound:
		m.offlineLookups.Inc()
	default:
		m.failedLookups.Inc()
	}
}
