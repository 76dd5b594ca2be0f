package admin

import (
	"fmt"
	"math/bits"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
)

// buildServers returns one server on each host, with hostCounts[i] hosts in region i.
func buildServers(hostCounts []int) (servers []cluster.Member) {
	for region, hostCount := range hostCounts {
		for host := range hostCount {
			servers = append(servers, parseServers(fmt.Sprintf("%c.%d", 'a'+region, host))...)
		}
	}
	return servers
}

func TestWitnessQuorumIsExactForEveryPartitionOfASmallFleet(t *testing.T) {
	for _, hostCounts := range [][]int{{1}, {2}, {3}, {4}, {11}, {1, 1}, {2, 1}, {8, 1}, {3, 3}, {7, 2}, {1, 1, 1}, {6, 1, 1}, {4, 4, 1}, {3, 3, 3}, {5, 3, 2, 1}, {2, 1, 1, 1, 1, 1, 1, 1, 1}} {
		servers := buildServers(hostCounts)
		for selfIndex, self := range servers {
			witnesses := selectWitnesses(cluster.NewRoster(servers), self)
			for mask := range 1 << len(servers) {
				hosts, regions := make(map[witness]bool), make(map[string]bool)
				for index, server := range servers {
					if index == selfIndex || mask>>index&1 == 1 {
						hosts[getWitness(server)], regions[server.Region] = true, true
					}
				}
				expected := len(hosts) >= len(servers)-1 || (2*len(hosts) > len(servers) && 2*len(regions) > len(hostCounts))
				if actual := witnesses.hasQuorum(func(host witness) bool { return hosts[host] }); actual != expected {
					t.Fatalf("quorum of %s with the hosts %v of %v = %v, expected %v", self.ID, hosts, hostCounts, actual, expected)
				}
			}
		}
	}
}

func TestWitnessQuorumOfALargeFleetIsExactForWholeRegionsAndSingleHosts(t *testing.T) {
	for _, hostCounts := range [][]int{{17}, {200}, {200, 1}, {200, 2}, {50, 50}, {100, 3, 3}, {51, 25, 25}, {49, 25, 25}, {300, 200, 150, 150, 100, 100, 80, 50, 40, 20, 5, 3, 1, 1}} {
		servers := buildServers(hostCounts)
		for _, self := range []cluster.Member{servers[0], servers[len(servers)/2], servers[len(servers)-1]} {
			witnesses := selectWitnesses(cluster.NewRoster(servers), self)
			others := witnesses.listOtherHosts(self)
			if limit := witnessSampleSize + minRegionWitnessCount*len(hostCounts); len(others) >= limit {
				t.Errorf("%s polls %d hosts of %v, expected fewer than %d", self.ID, len(others), hostCounts, limit)
			}
			for _, other := range others {
				if !witnesses.hasQuorum(func(host witness) bool { return host != other }) {
					t.Errorf("%s of %v has no quorum after the crash of %v", self.ID, hostCounts, other)
				}
				if witnesses.hasQuorum(func(host witness) bool { return host == other || host == getWitness(self) }) {
					t.Errorf("%s of %v has a quorum with %v alone", self.ID, hostCounts, other)
				}
			}
			for mask := range uint(1) << len(hostCounts) {
				regions, hostCount := mask|1<<(self.Region[0]-'a'), 0
				for index, count := range hostCounts {
					hostCount += count * int(regions>>index&1)
				}
				expected := hostCount >= len(servers)-1 || (2*hostCount > len(servers) && 2*bits.OnesCount(regions) > len(hostCounts))
				if actual := witnesses.hasQuorum(func(host witness) bool { return regions>>(host.region[0]-'a')&1 == 1 }); actual != expected {
					t.Fatalf("quorum of %s with the regions %b of %v = %v, expected %v", self.ID, regions, hostCounts, actual, expected)
				}
			}
		}
	}
}

func TestWitnessQuorumOfALargeFleetCountsHostsThatAreDownExactly(t *testing.T) {
	const hostCount = 100
	for downCount := range hostCount {
		servers, isLive := buildServers([]int{hostCount}), make(map[witness]bool)
		for index := range servers {
			servers[index].Live = index < hostCount-downCount
			isLive[getWitness(servers[index])] = servers[index].Live
		}
		witnesses := selectWitnesses(cluster.NewRoster(servers), servers[0])
		if actual, expected := witnesses.hasQuorum(func(host witness) bool { return isLive[host] }), 2*downCount < hostCount; actual != expected {
			t.Errorf("quorum with %d of %d hosts down = %v, expected %v", downCount, hostCount, actual, expected)
		}
	}
}
