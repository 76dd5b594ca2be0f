package admin

import (
	"slices"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// witnessSampleSize is the number of hosts up to which each is a witness. Beyond it, a region has its share, rounded up.
	witnessSampleSize = 16
	// minRegionWitnessCount distinguishes a silent region from the crash of one host.
	minRegionWitnessCount = 2
)

// witness is a host whose servers can tell a server without etcd of takedowns.
type witness struct{ region, host string }

// witnessRegion has the witnesses that represent the hostCount running hosts of one region.
type witnessRegion struct {
	witnesses []witness
	hostCount int
}

// witnessSet has the witnesses of one server, including its own host.
type witnessSet []witnessRegion

func getWitness(server cluster.Member) witness { return witness{server.Region, server.GetHost()} }

// listRunningServers returns the servers of region, in an order that is specific to self.
func listRunningServers(roster *cluster.Roster, self cluster.Member, region string) []cluster.Member {
	return slices.DeleteFunc(cluster.RankMembers(string(self.ID), roster.ListMembers(cluster.RoleServer, region)),
		func(server cluster.Member) bool { return !server.Live || server.Draining })
}

// selectWitnesses returns hosts of every region that has self or a running server.
func selectWitnesses(roster *cluster.Roster, self cluster.Member) (set witnessSet) {
	totalHostCount := 0
	for _, region := range append([]string{self.Region}, roster.ListNearestRegions(self.Region)...) {
		servers := listRunningServers(roster, self, region)
		if region == self.Region {
			servers = slices.Insert(servers, 0, self)
		}
		var hosts []witness
		isListed := make(map[witness]bool, len(servers))
		for _, server := range servers {
			if host := getWitness(server); !isListed[host] {
				hosts, isListed[host] = append(hosts, host), true
			}
		}
		if len(hosts) > 0 {
			set, totalHostCount = append(set, witnessRegion{hosts, len(hosts)}), totalHostCount+len(hosts)
		}
	}
	for index, region := range set {
		share := (witnessSampleSize*region.hostCount + totalHostCount - 1) / totalHostCount
		set[index].witnesses = region.witnesses[:min(max(share, minRegionWitnessCount), region.hostCount)]
	}
	return set
}

// listOtherHosts returns the witnesses except the host of self.
func (s witnessSet) listOtherHosts(self cluster.Member) (hosts []witness) {
	for _, region := range s {
		hosts = append(hosts, region.witnesses...)
	}
	return slices.DeleteFunc(hosts, func(host witness) bool { return host == getWitness(self) })
}

// hasQuorum reports whether the witnesses that answer represent a majority both of the hosts and of the regions. One
// silent witness never ends the quorum, because saved segments stay fetchable after any one crash.
func (s witnessSet) hasQuorum(isAnswering func(witness) bool) bool {
	silentCount, answeringRegionCount, hostCount, answeringHostCount := 0, 0, 0, 0.0
	for _, region := range s {
		answerCount := 0
		for _, host := range region.witnesses {
			if isAnswering(host) {
				answerCount++
			}
		}
		silentCount += len(region.witnesses) - answerCount
		answeringRegionCount += min(answerCount, 1)
		hostCount += region.hostCount
		answeringHostCount += float64(region.hostCount*answerCount) / float64(len(region.witnesses))
	}
	return silentCount <= 1 || (2*answeringHostCount > float64(hostCount) && 2*answeringRegionCount > len(s))
}
