package e2e

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

var (
	outageServersPerRegion = flag.Int("outage-servers", 7, "servers in each of the 14 regions of BenchmarkMetadataOutage")
	outageStreamsPerServer = flag.Int("outage-streams", 5, "streams for each server in BenchmarkMetadataOutage, with 3 viewers each")
	outageDuration         = flag.Duration("outage-duration", 30*time.Second, "pause of etcd in BenchmarkMetadataOutage")
)

// countMeanSockets returns the mean number of sockets that the processes of role have open.
func countMeanSockets(c *testcluster.Cluster, role cluster.Role) float64 {
	nodes, socketCount := c.ListNodes(role, cluster.AllRegions), 0
	for _, node := range nodes {
		directory := fmt.Sprintf("/proc/%d/fd/", node.PID)
		descriptors, _ := os.ReadDir(directory) // The cluster reports a node that has exited.
		for _, descriptor := range descriptors {
			if target, _ := os.Readlink(directory + descriptor.Name()); strings.HasPrefix(target, "socket:") {
				socketCount++
			}
		}
	}
	return float64(socketCount) / float64(len(nodes))
}

// BenchmarkMetadataOutage pauses etcd under load, and reports how far the connections of a node rise during the pause and after it.
// It fails if a promise is violated.
func BenchmarkMetadataOutage(b *testing.B) {
	const settleTime, recoveryTime = 30 * time.Second, 15 * time.Second
	c := testcluster.Start(b, testcluster.Options{Regions: 14, ServersPerRegion: *outageServersPerRegion})
	streamCount := len(c.ListIDs(cluster.RoleServer)) * *outageStreamsPerServer
	load := startPacedLoad(b, c, streamCount, 3*streamCount, 2*time.Second)
	time.Sleep(settleTime)
	roles := []cluster.Role{cluster.RoleServer, cluster.RoleDirectory}
	before, peak := make(map[cluster.Role]float64), make(map[cluster.Role]float64)
	for _, role := range roles {
		before[role] = countMeanSockets(c, role)
	}
	samplePeaks := func(duration time.Duration) {
		for endAt := time.Now().Add(duration); time.Now().Before(endAt); time.Sleep(time.Second) {
			for _, role := range roles {
				peak[role] = max(peak[role], countMeanSockets(c, role))
			}
		}
	}
	c.SignalNode(etcdID, syscall.SIGSTOP)
	samplePeaks(*outageDuration)
	c.SignalNode(etcdID, syscall.SIGCONT)
	samplePeaks(recoveryTime)
	for _, role := range roles {
		b.Logf("a %s has %.0f sockets before the pause, and up to %.0f since", role, before[role], peak[role])
		b.ReportMetric(before[role], string(role)+"-sockets")
		b.ReportMetric(100*(peak[role]/before[role]-1), string(role)+"-rise-%")
	}
	load.checkPromises(c.DirectoryURLs[0])
}
