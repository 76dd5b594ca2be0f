package result

import (
	"math"
	"time"

	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

// JoinStage is a part of a join's time. The package comment describes each.
type JoinStage int

// Join stages.
const (
	StageWait JoinStage = iota
	StageConnect
	StageHandshake
	StageRedirect
	StagePlaylist
	StageHeaders
	StageBody
	stageCount
)

func (s JoinStage) String() string {
	return [stageCount]string{"wait", "connect", "handshake", "redirect", "playlist", "headers", "body"}[s]
}

// JoinStages holds the time of each stage. Their sum is the join time.
type JoinStages [stageCount]time.Duration

// bucketsPerNeper makes each latency bucket 1% wider than the previous one.
const bucketsPerNeper = 100

// bucketCounts maps latency buckets to join counts. It is far smaller than a report.Histogram, of
// which a worker could not keep one for each server.
type bucketCounts map[int]int64

// infiniteBucket counts the requests that were never served.
const infiniteBucket = -1

func computeBucket(latency time.Duration) int {
	if latency == workload.Never {
		return infiniteBucket
	}
	return int(math.Round(bucketsPerNeper * math.Log(float64(max(latency, 1)))))
}

func (c bucketCounts) computePercentiles() report.Percentiles {
	var histogram report.Histogram
	for bucket, count := range c {
		if bucket != infiniteBucket {
			histogram.RecordDuration(time.Duration(math.Exp(float64(bucket)/bucketsPerNeper)), count)
		}
	}
	for range c[infiniteBucket] {
		histogram.RecordInfinite()
	}
	return histogram.ComputePercentiles()
}

// groupedCounts holds the joins of each host or server.
type groupedCounts map[int]bucketCounts

func (g groupedCounts) addBuckets(group int, counts bucketCounts) {
	if g[group] == nil {
		g[group] = make(bucketCounts)
	}
	addCounts(g[group], counts)
}

// stageSums holds the total time of Count joins in each stage.
type stageSums struct {
	Count        int64
	Microseconds [stageCount]int64
}

func (s stageSums) addSums(other stageSums) stageSums {
	s.Count += other.Count
	for stage, microseconds := range other.Microseconds {
		s.Microseconds[stage] += microseconds
	}
	return s
}

// JoinSamples holds served joins by latency bucket, so the slowest 1% can be found after a merge.
type JoinSamples struct {
	Stages map[int]stageSums
	// ByLoadHost is indexed like Spec.Hosts, and ByServer like Plan.Nodes.
	ByLoadHost, ByServer groupedCounts
}

func newJoinSamples() JoinSamples {
	return JoinSamples{Stages: make(map[int]stageSums), ByLoadHost: make(groupedCounts), ByServer: make(groupedCounts)}
}

// RecordJoin adds the join of a viewer on loadHost, whose first segment came from server.
func (s JoinSamples) RecordJoin(stages JoinStages, loadHost, server int) {
	sums, latency := stageSums{Count: 1}, time.Duration(0)
	for stage, duration := range stages {
		sums.Microseconds[stage] = duration.Microseconds()
		latency += duration
	}
	bucket := computeBucket(latency)
	s.Stages[bucket] = s.Stages[bucket].addSums(sums)
	s.ByLoadHost.addBuckets(loadHost, bucketCounts{bucket: 1})
	s.ByServer.addBuckets(server, bucketCounts{bucket: 1})
}

func (s JoinSamples) mergeSamples(other JoinSamples) {
	for bucket, sums := range other.Stages {
		s.Stages[bucket] = s.Stages[bucket].addSums(sums)
	}
	for host, counts := range other.ByLoadHost {
		s.ByLoadHost.addBuckets(host, counts)
	}
	for server, counts := range other.ByServer {
		s.ByServer.addBuckets(server, counts)
	}
}
