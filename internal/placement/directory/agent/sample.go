package agent

import (
	"maps"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/wire"
)

// sample is the state of the server at one instant. It is immutable, and shares what has not changed with its predecessor.
type sample struct {
	server   cluster.NodeID
	index    uint64
	load     placement.ServerLoad
	replicas map[string]*placement.ReplicaReport
	// changes leads from the predecessor to this sample.
	changes  *directorypb.ServerReport
	replaced chan struct{} // Closed when a newer sample exists.
}

// newSample returns the successor of previous, which may be nil.
func newSample(server cluster.NodeID, load placement.ServerLoad, replicas []placement.ReplicaReport, previous *sample) *sample {
	if previous == nil {
		previous = &sample{replicas: make(map[string]*placement.ReplicaReport)}
	}
	changes := placement.ServerReport{Server: server, Load: load}
	keptCount := 0
	for _, replica := range replicas {
		known := previous.replicas[replica.Stream]
		if known != nil {
			keptCount++
		}
		if known == nil || *known != replica {
			changes.Replicas = append(changes.Replicas, replica)
		}
	}
	if keptCount < len(previous.replicas) {
		changes.RemovedStreams = listRemovedStreams(previous.replicas, replicas)
	}
	return &sample{
		server: server, index: previous.index + 1, load: load, replicas: applyChanges(previous.replicas, &changes),
		changes: wire.EncodeReport(&changes), replaced: make(chan struct{}),
	}
}

func listRemovedStreams(previous map[string]*placement.ReplicaReport, replicas []placement.ReplicaReport) (streams []string) {
	removed := maps.Clone(previous)
	for index := range replicas {
		delete(removed, replicas[index].Stream)
	}
	for stream := range removed {
		streams = append(streams, stream)
	}
	return streams
}

// applyChanges does not modify replicas.
func applyChanges(replicas map[string]*placement.ReplicaReport, changes *placement.ServerReport) map[string]*placement.ReplicaReport {
	if len(changes.Replicas)+len(changes.RemovedStreams) == 0 {
		return replicas
	}
	replicas = maps.Clone(replicas)
	for _, stream := range changes.RemovedStreams {
		delete(replicas, stream)
	}
	for _, replica := range changes.Replicas {
		replicas[replica.Stream] = &replica
	}
	return replicas
}

// getReport returns the changes from sent to s, or a complete report if sent is nil. The caller may modify only a complete one.
func (s *sample) getReport(sent *sample) *directorypb.ServerReport {
	if sent != nil && sent.index+1 == s.index {
		return s.changes
	}
	report := &placement.ServerReport{Server: s.server, Load: s.load, Complete: sent == nil}
	if sent == nil {
		sent = &sample{}
	}
	for stream, replica := range s.replicas {
		if known := sent.replicas[stream]; known == nil || *known != *replica {
			report.Replicas = append(report.Replicas, *replica)
		}
	}
	for stream := range sent.replicas {
		if s.replicas[stream] == nil {
			report.RemovedStreams = append(report.RemovedStreams, stream)
		}
	}
	return wire.EncodeReport(report)
}
