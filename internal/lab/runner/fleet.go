package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/labnode"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/workload"
)

// fleet holds the node processes of this host. It implements fault.Fleet.
type fleet struct {
	nodes     []*fleetNode
	nodesByID map[cluster.NodeID]*fleetNode
}

type fleetNode struct {
	plan.Node
	*supervisedProcess
	dataDirectory string

	configMu sync.Mutex // Guards config, and orders the changes that reach the process.
	config   labnode.Config
}

func (h *host) newFleet() *fleet {
	f := &fleet{nodesByID: make(map[cluster.NodeID]*fleetNode)}
	for _, node := range h.plan.ListNodes(func(node plan.Node) bool { return node.Host == h.options.HostIndex }) {
		supervised := h.addProcess(string(node.ID), node.Role)
		files := h.files
		files.DataDirectory = filepath.Join(supervised.options.Directory, "data")
		f.nodesByID[node.ID] = &fleetNode{
			Node: node, supervisedProcess: supervised, dataDirectory: files.DataDirectory, config: labnode.BuildConfig(h.plan, node, files),
		}
		f.nodes = append(f.nodes, f.nodesByID[node.ID])
	}
	return f
}

func (f *fleet) StartNode(id cluster.NodeID) error {
	node := f.nodesByID[id]
	node.configMu.Lock()
	defer node.configMu.Unlock()
	return node.startProcess(node.config)
}

func (f *fleet) KillNode(id cluster.NodeID, wipeDisk bool) error {
	node := f.nodesByID[id]
	node.killProcess()
	if !wipeDisk {
		return nil
	}
	if err := os.RemoveAll(node.dataDirectory); err != nil {
		return fmt.Errorf("wipe the disk of %s: %w", id, err)
	}
	return nil
}

func (f *fleet) SetPaused(id cluster.NodeID, isPaused bool) error {
	child := f.nodesByID[id].getRunningChild()
	switch {
	case child == nil:
		return nil
	case isPaused:
		return child.PauseProcess()
	default:
		return child.ResumeProcess()
	}
}

func (f *fleet) SetPartition(id cluster.NodeID, partition linksim.Partition) error {
	return f.nodesByID[id].updateLinks(func(links *labnode.LinkState) { links.Partition = partition })
}

func (f *fleet) SetRoundTrips(roundTrips plan.RoundTrips) error {
	var failures []error
	for _, node := range f.nodes {
		failures = append(failures, node.updateLinks(func(links *labnode.LinkState) { links.RoundTrips = roundTrips }))
	}
	return errors.Join(failures...)
}

func (f *fleet) GetReservedShare(id cluster.NodeID) float64 {
	now := time.Now()
	samples := f.nodesByID[id].series.ListSamples(now.Add(-2*time.Second), now)
	if len(samples) == 0 {
		return 0
	}
	return samples[len(samples)-1].ReservedShare
}

func (f *fleet) GetRecentCores(id cluster.NodeID) float64 {
	const period = 2 * workload.SegmentDuration
	node, now := f.nodesByID[id], time.Now()
	return node.summarizeUsage(node.Host, node.series.ListSamples(now.Add(-period), now), period).MeanCores
}

func (f *fleet) ReadCPUTime(id cluster.NodeID) time.Duration {
	if child := f.nodesByID[id].getRunningChild(); child != nil {
		return child.ReadCPUTime()
	}
	return 0
}

// sampleCPUTime returns the CPU time of all nodes in each second from time 0 to duration. Nodes that
// lack CPU time would report their own too late.
func (f *fleet) sampleCPUTime(ctx context.Context, clock plan.Clock, duration time.Duration) []time.Duration {
	usages, totals := make([]time.Duration, duration/time.Second+1), make([]time.Duration, len(f.nodes))
	for second := 0; second < len(usages) && clock.SleepUntil(ctx, time.Duration(second)*time.Second); second++ {
		for index, node := range f.nodes {
			total := f.ReadCPUTime(node.ID)
			usages[second] += max(total-totals[index], 0)
			totals[index] = total
		}
	}
	return usages[1:]
}

func (n *fleetNode) updateLinks(update func(*labnode.LinkState)) error {
	n.configMu.Lock()
	defer n.configMu.Unlock()
	update(&n.config.Links)
	return n.sendCommand(labnode.Command{Links: &n.config.Links})
}

func (n *fleetNode) sendCommand(command labnode.Command) error {
	if child := n.getRunningChild(); child != nil {
		return child.SendMessage(command)
	}
	return nil
}
