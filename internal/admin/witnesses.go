package admin

import (
	"slices"

	"bitlark.example/bitlark/internal/cluster"
)

// maxWitnessCount bounds the hosts that one server polls while etcd is silent, with its own.
const maxWitnessCount = 7

// witness is a host whose servers can tell a server without etcd of takedowns.
type witness struct{ region, host string }

func getWitness(server cluster.Member) witness { return witness{server.Region, server.GetHost()} }

// listRunningServers returns the servers of region, in an order that is specific to self.
func listRunningServers(roster *cluster.Roster, self cluster.Member, region string) []cluster.Member {
	return slices.DeleteFunc(cluster.RankMembers(string(self.ID), roster.ListMembers(cluster.RoleServer, region)),
		func(server cluster.Member) bool { return !server.Live || server.Draining })
}

// selectWitnesses returns the same number of hosts in each of the regions nearest to self, but omits the host of self.
// So one region has less than half of the hosts if there are three, and half if there are two.
func selectWitnesses(roster *cluster.Roster, self cluster.Member) (witnesses []witness) {
	var hostsByRegion [][]witness
	hostCount := maxWitnessCount
	for _, region := range append([]string{self.Region}, roster.ListNearestRegions(self.Region)...) {
		var hosts []witness
		if region == self.Region {
			hosts = append(hosts, getWitness(self))
		}
		for _, server := range listRunningServers(roster, self, region) {
			if host := getWitness(server); len(hosts) < hostCount && !slices.Contains(hosts, host) {
				hosts = append(hosts, host)
			}
		}
		if len(hosts) > 0 {
			hostsByRegion = append(hostsByRegion, hosts)
			hostCount = min(len(hosts), maxWitnessCount/len(hostsByRegion))
		}
		if len(hostsByRegion) == maxWitnessCount {
			break
		}
	}
	for _, hosts := range hostsByRegion {
		witnesses = append(witnesses, hosts[:hostCount]...)
	}
	return witnesses[1:]
}
