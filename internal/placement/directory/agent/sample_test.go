package agent

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/wire"
)

func newReplicaReports(count int) (replicas []placement.ReplicaReport) {
	for index := range count {
		replicas = append(replicas, placement.ReplicaReport{Stream: fmt.Sprint("stream-", index), Source: "source", Current: true})
	}
	return replicas
}

func TestReportsRebuildEachSampleAfterAnyNumberOfSkippedOnes(t *testing.T) {
	type directory struct {
		sent     *sample
		replicas map[string]placement.ReplicaReport
	}
	random, all := rand.New(rand.NewPCG(1, 2)), newReplicaReports(6)
	directories := make([]directory, 3)
	var newest *sample
	for range 2000 {
		all[random.IntN(len(all))].ViewerCount = random.IntN(2)
		expected := make(map[string]placement.ReplicaReport)
		for _, replica := range all {
			if random.IntN(8) > 0 {
				expected[replica.Stream] = replica
			}
		}
		newest = newSample("server", placement.ServerLoad{}, slices.Collect(maps.Values(expected)), newest)
		for index := range directories {
			current := &directories[index]
			if random.IntN(index+1) > 0 {
				continue
			}
			report := wire.DecodeReport(newest.getReport(current.sent))
			if report.Complete != (current.sent == nil) {
				t.Fatalf("Complete is %v after sample %v, expected true only for the first report", report.Complete, current.sent)
			}
			if current.sent = newest; report.Complete {
				current.replicas = make(map[string]placement.ReplicaReport)
			}
			for _, stream := range report.RemovedStreams {
				delete(current.replicas, stream)
			}
			for _, replica := range report.Replicas {
				if current.replicas[replica.Stream] == replica {
					t.Fatalf("the report repeats %v, expected only changes", replica)
				}
				current.replicas[replica.Stream] = replica
			}
			if !maps.Equal(current.replicas, expected) {
				t.Fatalf("directory %d has %v, expected %v", index, current.replicas, expected)
			}
		}
	}
}

func TestDirectoryNodesShareOneReportOfAnUnchangedServer(t *testing.T) {
	replicas := newReplicaReports(300)
	previous := newSample("server", placement.ServerLoad{}, replicas, nil)
	allocationCount := testing.AllocsPerRun(10, func() {
		next := newSample("server", placement.ServerLoad{}, replicas, previous)
		for range 3 {
			lastReport = next.getReport(previous)
		}
	})
	if allocationCount > 5 {
		t.Errorf("a sample and three reports make %v allocations, expected at most 5", allocationCount)
	}
}

var lastReport *directorypb.ServerReport

// BenchmarkSample reports two changes among 300 replicas to three directory nodes.
func BenchmarkSample(b *testing.B) {
	replicas := newReplicaReports(300)
	previous := newSample("server", placement.ServerLoad{}, replicas, nil)
	b.ReportAllocs()
	for b.Loop() {
		replicas[7].ViewerCount++
		replicas[99].ViewerCount++
		next := newSample("server", placement.ServerLoad{}, replicas, previous)
		for range 3 {
			lastReport = next.getReport(previous)
		}
		previous = next
	}
}
