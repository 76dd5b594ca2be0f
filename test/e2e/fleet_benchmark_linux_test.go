package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// roleUsage is the mean over the processes of one role.
type roleUsage struct{ cpuSeconds, memoryBytes float64 }

func readRoleUsage(b *testing.B, c *testcluster.Cluster, role cluster.Role) (usage roleUsage) {
	nodes := c.ListNodes(role, cluster.AllRegions)
	for _, node := range nodes {
		process, err := procfs.NewProc(node.PID)
		if err != nil {
			b.Fatal(err)
		}
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		if statErr != nil || statusErr != nil {
			b.Fatalf("read the usage of %s: %v, %v", node.ID, statErr, statusErr)
		}
		usage.cpuSeconds += stat.CPUTime() / float64(len(nodes))
		usage.memoryBytes += float64(status.RssAnon) / float64(len(nodes))
	}
	return usage
}

// startLargeFleet fits a fleet into 12 cores: each region has one directory node, each server has one processor,
// and the servers start in batches.
func startLargeFleet(b *testing.B, regionCount, serversPerRegion int) *testcluster.Cluster {
	const batchSize = 100
	c := testcluster.Start(b, testcluster.Options{Regions: regionCount})
	b.Setenv("GOMAXPROCS", "1")
	var ids []string
	for index := len(c.ListNodes(cluster.RoleServer, "region-0")); index < serversPerRegion; index++ {
		for region := range regionCount {
			ids = append(ids, fmt.Sprintf("server-%d-%d", region, index))
			c.DefineNode(ids[len(ids)-1], fmt.Sprintf("server-%d-0", region))
		}
	}
	for batch := range slices.Chunk(ids, batchSize) {
		c.RestartNodes(batch...)
	}
	return c
}

// BenchmarkIdleFleet reports what each process costs in fleets without streams. Run it with -benchtime 1x.
// The largest needs 12 cores and 25 GB. It fails unless every server is reporting at the end.
func BenchmarkIdleFleet(b *testing.B) {
	const settleTime, measuredTime = 10 * time.Second, 12 * time.Second
	for _, shape := range [][2]int{{14, 9}, {14, 86}, {1, 78}, {1, 780}} {
		b.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(b *testing.B) {
			c := startLargeFleet(b, shape[0], shape[1])
			time.Sleep(settleTime)

			roles, before := []cluster.Role{cluster.RoleServer, cluster.RoleDirectory, cluster.RoleMetadata}, make(map[cluster.Role]roleUsage)
			countTransactions := func() float64 {
				return readNodeMetric(b, c.GetNode(etcdID), `grpc_server_started_total{grpc_method="Txn"`)
			}
			transactionCount, startedAt := countTransactions(), time.Now()
			for _, role := range roles {
				before[role] = readRoleUsage(b, c, role)
			}
			time.Sleep(measuredTime)
			seconds := time.Since(startedAt).Seconds()
			for _, role := range roles {
				usage := readRoleUsage(b, c, role)
				b.ReportMetric(1000*(usage.cpuSeconds-before[role].cpuSeconds)/seconds, string(role)+"-millicores")
				b.ReportMetric(usage.memoryBytes/1e6, string(role)+"-MB")
			}
			b.ReportMetric((countTransactions()-transactionCount)/seconds, "etcd-transactions/s")
			b.ReportMetric(countMeanSockets(c, cluster.RoleServer), "server-sockets")
			b.ReportMetric(countMeanSockets(c, cluster.RoleDirectory), "directory-sockets")
			b.ReportMetric(0, "ns/op")
			for _, node := range c.ListNodes(cluster.RoleDirectory, cluster.AllRegions) {
				if actual := readNodeMetric(b, node, "bitlark_directory_reporting_servers"); int(actual) != shape[1] {
					b.Errorf("%s has reports of %v servers, expected %d", node.ID, actual, shape[1])
				}
			}
		})
	}
}
