package plan

import (
	"cmp"

	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	// connectionsPerWorker keeps a worker's garbage collections short, because they delay its
	// clients. It also stays far below a limit of 20,000 open files.
	connectionsPerWorker = 7000
	// connectionsPerStream covers a broadcaster with a hedged upload.
	connectionsPerStream = 2
	// playerWeight is the load of an HLS player on its worker, in Go viewers. It sends two requests for each segment.
	playerWeight = 2
	// viewersPerShard bounds the deliveries that one segment causes in one worker at one instant.
	viewersPerShard = 400
)

// WorkerPool is Count consecutive workers from First on. Both are multiples of the number of hosts
// with workers, and consecutive workers are on different hosts.
type WorkerPool struct {
	First, Count int
}

func (p *Plan) countWorkerHosts() int { return cmp.Or(p.LoadHostCount, p.countSharedHosts()) }

// GetWorkerCount returns the number of workers on all hosts.
func (p *Plan) GetWorkerCount() int { return p.arrivalWorkers.First + p.arrivalWorkers.Count }

// IsRaidWorker reports whether worker runs the streams that raids go to.
func (p *Plan) IsRaidWorker(worker int) bool {
	return worker >= p.raidWorkers.First && !p.IsArrivalWorker(worker)
}

// IsArrivalWorker reports whether worker runs only viewers whose background joins are measured.
func (p *Plan) IsArrivalWorker(worker int) bool { return worker >= p.arrivalWorkers.First }

// GetWorkerHost returns the index of the host that runs worker.
func (p *Plan) GetWorkerHost(worker int) int { return worker % p.countWorkerHosts() }

// ListWorkers returns the indexes of the workers of host.
func (p *Plan) ListWorkers(host int) []int {
	var workers []int
	for worker := range p.GetWorkerCount() {
		if p.GetWorkerHost(worker) == host {
			workers = append(workers, worker)
		}
	}
	return workers
}

// sizeWorkerPools gives the streams that raids go to workers of their own, so that the clients of
// the background do not delay the joins of a raid. On one host, the background's arrivals get their own too.
// On several they do not, because the merged history would then contain nearly every stream.
func (p *Plan) sizeWorkerPools() {
	countWorkers := func(connectionCount int) int {
		capacity := p.countWorkerHosts() * int(connectionsPerWorker/(1+(playerWeight-1)*p.Access.HLSShare))
		return p.countWorkerHosts() * ((connectionCount + capacity - 1) / capacity)
	}
	raidConnectionCount := 0
	for _, event := range p.Scenario.Events {
		if event.Type == workload.EventRaid {
			raidConnectionCount += event.ViewerCount + p.Scenario.Streams[event.Stream].ViewerCount
		}
	}
	p.BackgroundWorkers.Count = countWorkers(p.Scenario.Scaling.ViewerCount + connectionsPerStream*p.Scenario.Scaling.StreamCount)
	p.raidWorkers = WorkerPool{First: p.BackgroundWorkers.Count, Count: countWorkers(raidConnectionCount)}
	p.arrivalWorkers = WorkerPool{First: p.raidWorkers.First + p.raidWorkers.Count}
	if len(p.Hosts) <= 1 {
		arrivalCount := 0
		for viewer := range p.Scenario.GenerateViewers() {
			if viewer.Origin == workload.OriginChurn {
				arrivalCount++
			}
		}
		p.arrivalWorkers.Count = countWorkers(arrivalCount)
	}
}

// Shards names the workers of one stream. A small stream has its broadcaster and all of its viewers
// in one worker, except for those of an arrival worker. That keeps the recorded history small.
type Shards struct {
	Count  int
	pool   WorkerPool
	offset int
	// hasArrivalWorker is true if an arrival worker has a viewer of the stream.
	hasArrivalWorker bool
}

// IsOnlyWorker reports whether worker runs the broadcaster and every viewer.
func (s Shards) IsOnlyWorker(worker int) bool {
	return s.Count == 1 && !s.hasArrivalWorker && s.GetHome() == worker
}

// GetHome returns the worker that runs the broadcaster and the first shard.
func (s Shards) GetHome() int { return s.getWorker(0) }

func (s Shards) getWorker(viewerIndex int) int {
	return s.pool.First + (s.offset+viewerIndex%s.Count)%s.pool.Count
}

// AssignViewers returns the shards of each stream, and the viewers of worker.
func (p *Plan) AssignViewers(worker int) ([]Shards, []workload.Viewer) {
	audienceSizes := make([]int, len(p.Scenario.Streams))
	for viewer := range p.Scenario.GenerateViewers() {
		audienceSizes[viewer.Stream]++
	}
	shards := make([]Shards, len(audienceSizes))
	offset := 0
	for stream, audienceSize := range audienceSizes {
		shards[stream] = Shards{Count: min(1+audienceSize/viewersPerShard, p.BackgroundWorkers.Count), pool: p.BackgroundWorkers, offset: offset}
		offset += shards[stream].Count
	}
	for _, event := range p.Scenario.Events {
		if event.Type == workload.EventRaid {
			shards[event.Stream] = Shards{Count: p.raidWorkers.Count, pool: p.raidWorkers}
		}
	}
	var viewers []workload.Viewer
	for viewer := range p.Scenario.GenerateViewers() {
		shard := &shards[viewer.Stream]
		assigned := shard.getWorker(viewer.Index)
		if viewer.Origin == workload.OriginChurn && p.arrivalWorkers.Count > 0 && !p.IsRaidWorker(assigned) {
			assigned, shard.hasArrivalWorker = p.arrivalWorkers.First+viewer.Index%p.arrivalWorkers.Count, true
		}
		if assigned == worker {
			viewers = append(viewers, viewer)
		}
	}
	return shards, viewers
}

// GetViewerID returns the ID of viewer in the history, where 0 stands for no viewer.
func GetViewerID(viewer workload.Viewer) uint64 { return uint64(viewer.Index) + 1 }
