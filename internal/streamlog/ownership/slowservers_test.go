package ownership_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// stallServers pauses servers for 0.6 s of each second, which is too short for a failover.
func (sim *simulation) stallServers(duration time.Duration, servers ...*server) {
	for range duration / time.Second {
		for _, s := range servers {
			s.pausedUntil = sim.now.Add(600 * time.Millisecond)
		}
		sim.runFor(time.Second)
	}
}

// selectFirstHolders returns the owner and the backup of a broadcast that starts at s0 after injectFault.
// Server i of serverCount is in region i mod regionCount.
func selectFirstHolders(t *testing.T, regionCount, serverCount int, injectFault func(*simulation)) [2]cluster.NodeID {
	sim := newSimulation(1, regionCount, serverCount)
	sim.maxDelay = 20 * time.Millisecond
	sim.runFor(time.Second)
	injectFault(sim)
	sim.startBroadcaster(0, false)
	sim.broadcasters[0].target = sim.servers[0]
	sim.runUntil(3*time.Second, func() bool { return sim.record.Epoch > 0 })
	holders := [2]cluster.NodeID{sim.record.Owner.ID, sim.record.Backup.ID}
	if sim.checkRecovery(); sim.hasReportedViolation() {
		t.Fatal(strings.Join(sim.trace, "\n"))
	}
	return holders
}

func TestSlowServerIsTheLastChoiceForANewBroadcast(t *testing.T) {
	usual := selectFirstHolders(t, 2, 6, func(*simulation) {})
	stallOwner := func(sim *simulation) { sim.stallServers(6*time.Second, sim.servers[0]) }
	for name, test := range map[string]struct {
		injectFault func(*simulation)
		// avoidedID is "" if the usual holders are expected.
		avoidedID cluster.NodeID
	}{
		"stalls of the owner":   {stallOwner, usual[0]},
		"stalls of the backup":  {func(sim *simulation) { sim.stallServers(6*time.Second, sim.findServer(usual[1])) }, usual[1]},
		"25 s after the stalls": {func(sim *simulation) { stallOwner(sim); sim.runFor(25 * time.Second) }, usual[0]},
		"31 s after the stalls": {func(sim *simulation) { stallOwner(sim); sim.runFor(31 * time.Second) }, ""},
		"stalls of all servers": {func(sim *simulation) { sim.stallServers(6*time.Second, sim.servers...) }, ""},
		"one long pause": {func(sim *simulation) {
			sim.servers[0].pausedUntil = sim.now.Add(8 * time.Second)
			sim.runFor(9 * time.Second)
		}, ""},
		"rare stalls": {func(sim *simulation) {
			for range 10 {
				sim.runFor(9 * time.Second)
				sim.stallServers(time.Second, sim.servers[0])
			}
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			actual := selectFirstHolders(t, 2, 6, test.injectFault)
			if test.avoidedID == "" && actual != usual {
				t.Errorf("holders = %v, expected %v", actual, usual)
			}
			isInUsualRegions := slices.Contains([]cluster.NodeID{"s0", "s2", "s4"}, actual[0]) && slices.Contains([]cluster.NodeID{"s1", "s3", "s5"}, actual[1])
			if slices.Contains(actual[:], test.avoidedID) || !isInUsualRegions {
				t.Errorf("holders = %v, expected an owner in r0 and a backup in r1, other than %q", actual, test.avoidedID)
			}
		})
	}
}

func TestSlowServerHoldsANewBroadcastIfNoOtherCan(t *testing.T) {
	for name, test := range map[string]struct {
		regionCount, serverCount, slowIndex int
		pausedIndexes                       []int
	}{
		"one of two servers":                {1, 2, 0, nil},
		"only server of the owner's region": {2, 2, 0, nil},
		"only server of the other region":   {2, 3, 1, nil},
		"paused neighbor":                   {2, 4, 0, []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			var slowID cluster.NodeID
			actual := selectFirstHolders(t, test.regionCount, test.serverCount, func(sim *simulation) {
				slowID = sim.servers[test.slowIndex].member.ID
				sim.stallServers(6*time.Second, sim.servers[test.slowIndex])
				for _, index := range test.pausedIndexes {
					sim.servers[index].pausedUntil = sim.now.Add(5 * time.Second)
				}
			})
			if !slices.Contains(actual[:], slowID) {
				t.Errorf("holders = %v, expected %s among them", actual, slowID)
			}
		})
	}
}

func TestFailoverSelectsNoSlowBackup(t *testing.T) {
	for slowIndex := range 6 {
		sim := newSimulation(1, 3, 6)
		sim.startBroadcaster(0, false)
		sim.runFor(5 * time.Second)
		slow, backup := sim.servers[slowIndex], sim.findServer(sim.record.Backup.ID)
		if slices.Contains(sim.listHolders(), slow) {
			continue
		}
		sim.stallServers(6*time.Second, slow)
		backup.pausedUntil = sim.now.Add(10 * time.Second)
		sim.runFor(3 * time.Second)
		if actual := sim.record.Backup.ID; actual == backup.member.ID || actual == slow.member.ID || sim.hasReportedViolation() {
			t.Errorf("backup = %s with the violation %v, expected neither the paused %s nor the slow %s", actual, sim.violation, backup.member.ID, slow.member.ID)
		}
	}
}

func TestServerThatStallsRepeatedlyLosesItsStreams(t *testing.T) {
	for index, role := range []string{"owner", "backup"} {
		sim := newSimulation(1, 3, 6)
		sim.startBroadcaster(0, false)
		sim.runFor(5 * time.Second)
		slow, epoch := sim.findServer([]cluster.NodeID{sim.record.Owner.ID, sim.record.Backup.ID}[index]), sim.record.Epoch
		sim.stallServers(time.Minute, slow)
		if slices.Contains(sim.listHolders(), slow) || sim.record.Epoch != epoch+1 {
			t.Errorf("holders after a minute of stalls of the %s %s = %s and %s in epoch %d, expected others in epoch %d",
				role, slow.member.ID, sim.record.Owner.ID, sim.record.Backup.ID, sim.record.Epoch, epoch+1)
		}
		if sim.checkRecovery(); sim.hasReportedViolation() {
			t.Fatal(strings.Join(sim.trace, "\n"))
		}
	}
}

func TestTwoSlowHoldersAreReplacedInTurn(t *testing.T) {
	sim := newSimulation(1, 3, 9)
	sim.startBroadcaster(0, false)
	sim.runFor(20 * time.Second) // The reports of the voters expire.
	slow := sim.listHolders()
	sim.stallServers(time.Minute, slow...)
	if actual := sim.listHolders(); slices.Contains(actual, slow[0]) || slices.Contains(actual, slow[1]) || sim.hasReportedViolation() {
		t.Errorf("holders = %s and %s with the violation %v, expected two prompt ones", sim.record.Owner.ID, sim.record.Backup.ID, sim.violation)
	}
}

func TestSlowHolderStaysUnlessItsSlownessLastsAndAPromptServerCanReplaceIt(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation){
		"one series of stalls":  func(sim *simulation) { sim.stallServers(6*time.Second, sim.listHolders()[0]); sim.runFor(time.Minute) },
		"stalls of all servers": func(sim *simulation) { sim.stallServers(time.Minute, sim.servers...); sim.runFor(time.Minute) },
		"stalls of all but the owner": func(sim *simulation) {
			owner := sim.findServer(sim.record.Owner.ID)
			sim.stallServers(time.Minute, slices.DeleteFunc(slices.Clone(sim.servers), func(s *server) bool { return s == owner })...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim := newSimulation(1, 3, 6)
			sim.startBroadcaster(0, false)
			sim.runFor(5 * time.Second)
			expected := sim.record.Epoch
			if injectFault(sim); sim.record.Epoch != expected || sim.hasReportedViolation() {
				t.Errorf("epoch = %d with the violation %v, expected %d", sim.record.Epoch, sim.violation, expected)
			}
		})
	}
}
