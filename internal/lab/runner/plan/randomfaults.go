package plan

import (
	"fmt"
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	minRandomFaultInterval = time.Second
	// repairTime is how long the cluster may take to restore two copies. Promise 1 covers the loss
	// of one disk in that time, so the schedule never wipes two within it.
	repairTime = 60 * time.Second
	// finalQuietTime is left without faults, so that the run shows the recovery from the last one.
	finalQuietTime = 10 * time.Second
	// faultedStreamCount is the number of top-ranked streams whose roles are targets.
	faultedStreamCount = 5
	// randomFaultSequence separates the schedule from the other random sequences of the seed.
	randomFaultSequence = 0xfa017
)

// addRandomFaults appends a seeded schedule to file.Events. Each fault starts a random time, of
// meanInterval on average, after the previous one has ended.
func addRandomFaults(file *workload.File, meanInterval time.Duration) error {
	if meanInterval == 0 {
		return nil
	}
	if meanInterval < minRandomFaultInterval {
		return fmt.Errorf("random-faults is %v, expected at least %v", meanInterval, minRandomFaultInterval)
	}
	generator := faultGenerator{file: file, random: rand.New(rand.NewPCG(file.Seed, randomFaultSequence))}
	var previousEnd, nextWipeAt time.Duration
	for {
		event := generator.drawFault()
		event.At = previousEnd + generator.drawDuration(0, 2*meanInterval)
		previousEnd = event.At + max(event.For, event.RestartAfter, event.Gap)
		if previousEnd > file.Duration-finalQuietTime {
			return nil
		}
		if event.WipeDisk = event.WipeDisk && event.At >= nextWipeAt; event.WipeDisk {
			nextWipeAt = previousEnd + repairTime
		}
		file.Events = append(file.Events, event)
	}
}

type faultGenerator struct {
	file   *workload.File
	random *rand.Rand
}

func (g faultGenerator) drawFault() workload.EventSpec {
	regionCount := g.file.Fleet.RegionCount
	duration := g.drawDuration(500*time.Millisecond, 15*time.Second)
	directions := []workload.Direction{workload.DirectionBoth, workload.DirectionInbound, workload.DirectionOutbound}
	direction := directions[g.random.IntN(len(directions))]
	switch draw := g.random.IntN(100); {
	case draw < 30:
		target := g.drawTarget()
		isWiped := target.Role != workload.RoleMetadata && g.random.IntN(2) == 0
		return workload.EventSpec{Type: workload.EventKill, Target: target, RestartAfter: duration, WipeDisk: isWiped}
	case draw < 55:
		return workload.EventSpec{Type: workload.EventPause, Target: g.drawTarget(), For: duration}
	case draw < 75:
		return workload.EventSpec{Type: workload.EventPartition, Target: g.drawTarget(), For: duration, Direction: direction}
	case draw < 85:
		target := &workload.TargetSpec{Region: new(g.random.IntN(regionCount))}
		return workload.EventSpec{Type: workload.EventPartition, Target: target, For: duration, Direction: direction}
	case draw < 92:
		return workload.EventSpec{
			Type: workload.EventLinkDelay, Regions: []int{g.random.IntN(regionCount), g.random.IntN(regionCount)},
			RoundTrip: g.drawDuration(200*time.Millisecond, 600*time.Millisecond), For: duration,
		}
	default:
		return workload.EventSpec{Type: workload.EventBroadcasterRestart, Stream: g.drawStream(), Gap: duration}
	}
}

func (g faultGenerator) drawTarget() *workload.TargetSpec {
	roles := []workload.Role{
		workload.RoleIngestOwner, workload.RoleIngestBackup, workload.RoleReplicaSource,
		workload.RoleServer, workload.RoleFullServer, workload.RoleDirectory, workload.RoleMetadata,
	}
	target := &workload.TargetSpec{Role: roles[g.random.IntN(len(roles))], Count: 1}
	switch target.Role {
	case workload.RoleIngestOwner, workload.RoleIngestBackup, workload.RoleReplicaSource:
		target.Of = g.drawStream()
	}
	return target
}

func (g faultGenerator) drawStream() *workload.Selector {
	return &workload.Selector{Rank: new(1 + g.random.IntN(min(faultedStreamCount, g.file.Background.StreamCount)))}
}

func (g faultGenerator) drawDuration(minimum, maximum time.Duration) time.Duration {
	return (minimum + time.Duration(g.random.Int64N(int64(maximum-minimum)))).Round(time.Millisecond)
}
