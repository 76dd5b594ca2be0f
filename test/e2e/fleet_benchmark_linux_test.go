package e2e

import (
	"fmt"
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

// BenchmarkIdleFleet reports what each process costs in fleets without streams. Run it with -benchtime 1x.
// The largest needs 12 cores and 30 GB. It fails unless every server is reporting at the end.
func BenchmarkIdleFleet(b *testing.B) {
	const settleTime, measuredTime = 15 * time.Second, 20 * time.Second
	for _, shape := range [][2]int{{14, 9}, {14, 86}, {1, 78}, {1, 780}} {
		b.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(b *testing.B) {
			b.Setenv("GOMAXPROCS", "2") // All processes share one machine.
			startedAt := time.Now()
			c := testcluster.Start(b, testcluster.Options{Regions: shape[0], ServersPerRegion: shape[1], DirectoriesPerRegion: 3})
			b.ReportMetric(time.Since(startedAt).Seconds(), "start-s")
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
