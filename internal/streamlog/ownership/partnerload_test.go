package ownership

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// It models selectHolders: the surviving holder becomes the owner, and takes its best candidate other than the stopped server.
func TestRollingRestartLeavesNoServerAboveTwiceTheMeanStreamCount(t *testing.T) {
	const streamCount = 240
	servers := listServers(2, 6)
	roster := cluster.NewRoster(servers)
	selectHolders := func(stream int, ownerID, stoppedID cluster.NodeID) [2]cluster.NodeID {
		ranking := listBackupCandidates(roster, ownerID).rankBackups(fmt.Sprint(stream))
		return [2]cluster.NodeID{ownerID, ranking[slices.IndexFunc(ranking, func(id cluster.NodeID) bool { return id != stoppedID })]}
	}
	var holders [streamCount][2]cluster.NodeID
	for stream := range holders {
		holders[stream] = selectHolders(stream, servers[stream%len(servers)].ID, "")
	}
	maxCount := 0
	for _, stopped := range servers {
		counts := make(map[cluster.NodeID]int)
		for stream := range holders {
			if index := slices.Index(holders[stream][:], stopped.ID); index >= 0 {
				holders[stream] = selectHolders(stream, holders[stream][1-index], stopped.ID)
			}
			counts[holders[stream][0]]++
			counts[holders[stream][1]]++
		}
		maxCount = max(maxCount, slices.Max(slices.Collect(maps.Values(counts))))
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if meanCount := 2 * streamCount / len(servers); maxCount > 2*meanCount {
			t.Errorf("most streams on one server = %d, expected at most twice the mean of %d", maxCount, meanCount)
		}
	})
}
