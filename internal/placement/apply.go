package placement

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// contentionDuration is how long a refusal makes the estimate of a server's capacity strict.
	contentionDuration = 5 * time.Second
	maxReportJitter    = 2 * time.Second
	// jitterDecayRate forgets maxReportJitter in 8 s.
	jitterDecayRate = 0.25
)

func (p *regionPolicy) ApplyReport(wallTime time.Time, report *ServerReport) {
	now := p.convertTime(wallTime)
	server := p.ensureServer(report.Server)
	server.applyLoad(now, report, p.withheldBps)
	for _, stream := range report.RemovedStreams {
		p.removeReplica(server, stream)
	}
	if report.Complete && len(server.replicas) > 0 {
		unlisted := maps.Clone(server.replicas)
		for _, replica := range report.Replicas {
			delete(unlisted, replica.Stream)
		}
		p.removeReplicas(server, unlisted)
	}
	for index := range report.Replicas {
		p.applyReplicaReport(now, server, &report.Replicas[index], report.Complete)
	}
}

func (p *regionPolicy) RemoveServer(_ time.Time, id cluster.NodeID) {
	if server := p.servers[id]; server != nil {
		server.expiresAt.Store(0)
		p.removeReplicas(server, server.replicas)
	}
}

// applyLoad keeps withheldBps of the server's capacity for displaced viewers from new ones.
func (s *serverState) applyLoad(now instant, report *ServerReport, withheldBps int64) {
	if report.Load.AdmittedCount < s.load.AdmittedCount && s.load.ViewerCount > 0 {
		// The server has restarted, and its former viewers have yet to retry.
		s.displacedOnlyUntil = s.reportedAt + DisplacedPriorityDuration
	}
	if now < s.displacedOnlyUntil {
		s.newViewerFreeBps.Store(0)
	} else {
		s.newViewerFreeBps.Store(max(min(report.Load.NewViewerFreeBps, report.Load.DisplacedFreeBps-withheldBps), 0))
	}
	s.displacedFreeBps.Store(report.Load.DisplacedFreeBps)
	s.settlePending(now - s.reportedAt)
	if !report.Complete && report.Load.RefusedCount > s.load.RefusedCount {
		s.contendedUntil.Store(int64(now + contentionDuration))
	}
	if !report.Complete {
		s.recordReportInterval(now - s.reportedAt)
	}
	s.reportedAt, s.load = now, report.Load
	if report.Load.Draining || s.draining {
		s.expiresAt.Store(0)
	} else {
		s.expiresAt.Store(int64(now + max(ReportTimeout, s.reportJitter+s.reportJitter/2)))
	}
}

// recordReportInterval extends the timeout of a server whose reports have recently been late. They
// are late on a congested path, where treating the server as failed would only move its viewers.
func (s *serverState) recordReportInterval(interval time.Duration) {
	s.reportJitter -= min(time.Duration(float64(interval)*jitterDecayRate), s.reportJitter)
	s.reportJitter = max(s.reportJitter, min(interval, maxReportJitter))
}

// applyReplicaReport records report. A complete report describes the past as well, so it does
// not count as a trend.
func (p *regionPolicy) applyReplicaReport(now instant, server *serverState, report *ReplicaReport, complete bool) {
	replica := server.replicas[report.Stream]
	var stream *streamState
	if replica != nil {
		stream = replica.stream
	} else {
		stream = p.ensureStream(report.Stream)
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if replica == nil {
		if replica = stream.findReplica(server); replica == nil {
			replica = stream.addReplica(now, server)
		}
		replica.reported = true
		server.replicas[stream.name] = replica
	}

	stream.demand.viewerCount += report.ViewerCount - replica.viewerCount
	if !complete {
		stream.demand.growthSum += float32(report.ViewerCount - replica.viewerCount)
		admittedCount := int(report.AdmittedCount - min(replica.admittedCount, report.AdmittedCount))
		stream.demand.admittedSum += float32(admittedCount)
		stream.demand.surge.recordReport(report.ViewerCount-replica.viewerCount, admittedCount)
	}
	if replica.viewerCount == 0 && report.ViewerCount > 0 {
		p.addPrefetchCredits(firstViewerCredits)
	}
	replica.viewerCount, replica.admittedCount = report.ViewerCount, report.AdmittedCount
	replica.subscriberCount = report.SubscriberCount
	if report.Current || report.Source != "" {
		replica.source = report.Source
	}
	if report.Current { // A replica learns its depth from its source.
		replica.depth = report.Depth
		replica.staleAt.Store(int64(never))
	} else if replica.current {
		replica.staleAt.Store(int64(now))
	}
	replica.current = report.Current
	p.imports.recordReport(now, replica, report.Source, report.IsLate)
	location := stream.location.Load()
	replica.setCountedStale(!report.Current && location != nil && location.Live)
	stream.setDraining(now, replica, report.Draining)
	p.activateStream(stream)
}

func (r *replicaState) setCountedStale(stale bool) {
	if stale && !r.countedStale {
		r.server.staleCount++
	} else if !stale && r.countedStale {
		r.server.staleCount--
	}
	r.countedStale = stale
}

func (p *regionPolicy) removeReplicas(server *serverState, replicas map[string]*replicaState) {
	for _, stream := range slices.Sorted(maps.Keys(replicas)) {
		p.removeReplica(server, stream)
	}
}

func (p *regionPolicy) removeReplica(server *serverState, streamName string) {
	replica := server.replicas[streamName]
	if replica == nil {
		return
	}
	delete(server.replicas, streamName)
	stream := replica.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	replica.setCountedStale(false)
	p.imports.recordReport(0, replica, "", false)
	stream.demand.viewerCount -= replica.viewerCount
	stream.demand.growthSum -= float32(replica.viewerCount)
	stream.demand.surge.recordReport(-replica.viewerCount, 0)
	stream.removeReplicas(func(candidate *replicaState) bool { return candidate == replica })
	p.activateStream(stream)
}
