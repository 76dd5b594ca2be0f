package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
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

// reportUsage reports the usage of each role during duration, with prefix before the units.
func reportUsage(b *testing.B, c *testcluster.Cluster, prefix string, duration time.Duration) {
	roles, before := []cluster.Role{cluster.RoleServer, cluster.RoleDirectory, cluster.RoleMetadata}, make(map[cluster.Role]roleUsage)
	countTransactions := func() float64 {
		return readNodeMetric(b, c.GetNode(etcdID), `grpc_server_started_total{grpc_method="Txn"`)
	}
	transactionCount, startedAt := countTransactions(), time.Now()
	for _, role := range roles {
		before[role] = readRoleUsage(b, c, role)
	}
	time.Sleep(duration)
	seconds := time.Since(startedAt).Seconds()
	for _, role := range roles {
		usage := readRoleUsage(b, c, role)
		b.ReportMetric(1000*(usage.cpuSeconds-before[role].cpuSeconds)/seconds, prefix+string(role)+"-millicores")
		b.ReportMetric(usage.memoryBytes/1e6, prefix+string(role)+"-MB")
	}
	b.ReportMetric((countTransactions()-transactionCount)/seconds, prefix+"etcd-transactions/s")
	b.ReportMetric(0, "ns/op")
}

// startLargeFleet fits a fleet into 12 cores: each region has one directory node, and the servers start in batches,
// with one processor each and below etcd's priority. Otherwise a start starves etcd, whose expired leases add to the load.
func startLargeFleet(b *testing.B, regionCount, serversPerRegion int) *testcluster.Cluster {
	const batchSize = 100
	c := testcluster.Start(b, testcluster.Options{Regions: regionCount})
	b.Setenv("GOMAXPROCS", "1")
	var ids []string
	for index := len(c.ListNodes(cluster.RoleServer, "region-0")); index < serversPerRegion; index++ {
		for region := range regionCount {
			ids = append(ids, fmt.Sprintf("server-%d-%d", region, index))
			c.DefineNode(ids[len(ids)-1], fmt.Sprintf("server-%d-0", region))
			added := &c.Nodes[len(c.Nodes)-1]
			added.Argv = append([]string{"nice", "-n", "10"}, added.Argv...)
		}
	}
	for batch := range slices.Chunk(ids, batchSize) {
		c.RestartNodes(batch...)
	}
	return c
}

// BenchmarkIdleFleet reports what each process costs in fleets without streams. Run it with -benchtime 1x.
// One region of 780 needs 8 cores and 15 GB. 14 regions of 86 do not start on 12 cores. It fails unless every server is reporting at the end.
func BenchmarkIdleFleet(b *testing.B) {
	const settleTime, measuredTime = 10 * time.Second, 12 * time.Second
	for _, shape := range [][2]int{{14, 9}, {14, 86}, {1, 78}, {1, 780}} {
		b.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(b *testing.B) {
			c := startLargeFleet(b, shape[0], shape[1])
			time.Sleep(settleTime)
			reportUsage(b, c, "", measuredTime)
			b.ReportMetric(countMeanSockets(c, cluster.RoleServer), "server-sockets")
			b.ReportMetric(countMeanSockets(c, cluster.RoleDirectory), "directory-sockets")
			for _, node := range c.ListNodes(cluster.RoleDirectory, cluster.AllRegions) {
				if actual := readNodeMetric(b, node, "bitlark_directory_reporting_servers"); int(actual) != shape[1] {
					b.Errorf("%s has reports of %v servers, expected %d", node.ID, actual, shape[1])
				}
			}
		})
	}
}

// BenchmarkLargeRoster runs three nodes whose roster also has the records of many servers that do not run. It measures
// them while the roster is constant, and while ten records change each second, as in a rolling restart. Run it with -benchtime 1x.
func BenchmarkLargeRoster(b *testing.B) {
	const measuredTime, regionCount = 15 * time.Second, 14
	for _, serverCount := range []int{120, 1200, 6000} {
		b.Run(fmt.Sprint("servers=", serverCount), func(b *testing.B) {
			c := testcluster.Start(b, testcluster.Options{Regions: 1})
			secrets, secretsErr := config.ReadSecretFile("secret-file", c.GetFlag(etcdID, "secret-file"))
			options := (&metadatatest.Etcd{Secrets: secrets, Endpoints: []string{c.GetFlag(etcdID, "client-url")}}).NewOptions(b, cluster.Member{})
			etcd, err := store.NewConn(store.Options{Endpoints: options.Endpoints, TLS: options.TLS, Dial: options.Dial, Logger: options.Logger})
			if err = errors.Join(secretsErr, err); err != nil {
				b.Fatal(err)
			}
			defer etcd.Close()
			registerServer := func(index int) error {
				id := fmt.Sprint("absent-server-", index)
				member := cluster.Member{
					ID: cluster.NodeID(id), Role: cluster.RoleServer, Region: fmt.Sprint("region-", index%regionCount), BootID: cluster.BootID(rand.Uint64()),
					PeerAddress: "127.0.0.1:1", PublicURL: "https://" + id + ".invalid", FailureDomain: id, CapacityBps: 25e9,
				}
				_, err := etcd.CommitOperations(b.Context(),
					clientv3.OpPut(store.MemberPrefix+id, store.EncodeValue(member)), clientv3.OpPut(store.LeasePrefix+id, store.EncodeValue(member.BootID)))
				return err
			}
			var writes errgroup.Group
			writes.SetLimit(64)
			for index := range serverCount {
				writes.Go(func() error { return registerServer(index) })
			}
			if err := writes.Wait(); err != nil {
				b.Fatal(err)
			}
			time.Sleep(measuredTime / 2)
			reportUsage(b, c, "", measuredTime)

			writes.Go(func() (err error) {
				for endAt := time.Now().Add(measuredTime); err == nil && time.Now().Before(endAt); time.Sleep(100 * time.Millisecond) {
					err = registerServer(rand.N(serverCount))
				}
				return err
			})
			reportUsage(b, c, "restart-", measuredTime)
			if err := writes.Wait(); err != nil {
				b.Fatal(err)
			}
		})
	}
}
