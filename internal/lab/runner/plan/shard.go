package plan

import (
	"cmp"

	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	// connectionsPerWorker leaves slack below a limit of 20,000 open files.
	connectionsPerWorker = 13_000
	// connectionsPerStream covers a broadcaster with a hedged upload.
	connectionsPerStream = 2
	// viewersPerShard bounds the deliveries that one segment causes in one worker at one instant.
	viewersPerShard = 400
)

func (p *Plan) countWorkerHosts() int { return cmp.Or(p.LoadHostCount, len(p.Hosts)) }

// ListWorkers returns the indexes of the workers of host. Consecutive workers are on different hosts.
func (p *Plan) ListWorkers(host int) []int {
	var workers []int
	for worker := range p.WorkerCount {
		if worker%p.countWorkerHosts() == host {
			workers = append(workers, worker)
		}
	}
	return workers
}

func computeWorkerCount(scenario *workload.Scenario, hostCount int) int {
	connectionCount := scenario.Scaling.ViewerCount + connectionsPerStream*scenario.Scaling.StreamCount
	for _, event := range scenario.Events {
		connectionCount += event.ViewerCount
	}
	return hostCount * (1 + connectionCount/(hostCount*connectionsPerWorker))
}

// Shards names the workers of one stream: Count consecutive ones from Home on. A small stream has
// its broadcaster and all of its viewers in one worker, which keeps the recorded history small.
type Shards struct {
	// Home runs the broadcaster.
	Home  int
	Count int
}

// AssignViewers returns the shards of each stream, and the viewers of worker.
func (p *Plan) AssignViewers(worker int) ([]Shards, []workload.Viewer) {
	audienceSizes := make([]int, len(p.Scenario.Streams))
	for viewer := range p.Scenario.GenerateViewers(0, 1) {
		audienceSizes[viewer.Stream]++
	}
	shards := make([]Shards, len(audienceSizes))
	nextWorker := 0
	for stream, audienceSize := range audienceSizes {
		shards[stream] = Shards{Home: nextWorker, Count: min(1+audienceSize/viewersPerShard, p.WorkerCount)}
		nextWorker = (nextWorker + shards[stream].Count) % p.WorkerCount
	}
	var viewers []workload.Viewer
	for viewer := range p.Scenario.GenerateViewers(0, 1) {
		if shard := shards[viewer.Stream]; (shard.Home+viewer.Index%shard.Count)%p.WorkerCount == worker {
			viewers = append(viewers, viewer)
		}
	}
	return shards, viewers
}
