package ownership

import (
	"fmt"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

func TestBackupsFollowTheCostsAndCapacitiesOfLinks(t *testing.T) {
	// Each of the 10 servers of r0 may save 2 streams in r1 and 10 in r3. r2 is expensive.
	directory := cluster.Member{ID: "directory", Role: cluster.RoleDirectory, Region: "r0", Links: "r1=40 r2=0:1000 r3=200"}
	roster, n := cluster.NewRoster(append(listServers(8, 10), directory)), &Node{maxBitrateBps: 1e6}
	counts := make(map[string]int)
	for index := range 90 {
		s := &stream{node: n, name: fmt.Sprint(index)}
		backup := s.rankBackupsWithinLinks(roster, "r0-s00", nil)[0]
		s.record = metadata.StreamRecord{Live: true, BitrateBps: 1e6, Owner: metadata.Holder{ID: "r0-s00"}, Backup: metadata.Holder{ID: backup}}
		n.streams = append(n.streams, s)
		counts[roster.GetRegion(backup)]++
	}
	if actual, expected := fmt.Sprint(counts), "map[r1:2 r3:10 r4:78]"; actual != expected {
		t.Errorf("backups by region = %s, expected %s", actual, expected)
	}
}
