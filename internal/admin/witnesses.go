package admin

import (
	"slices"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// witnessSampleSize is the number of hosts up to which each is a witness. Beyond it, a witnessGroup has its share, rounded up.
	witnessSampleSize = 16
	// minRegionWitnessCount distinguishes a silent region from the crash of one host.
	minRegionWitnessCount = 2
)

// witness is a host whose servers can tell a server without etcd of takedowns.
type witness struct{ region, host string }

// witnessGroup has the witnesses that represent hostCount hosts.
type witnessGroup struct {
	witnesses []witness
	hostCount int
}

// witnessRegion has a group for the hosts with a live server, and one for the others. In a common sample, the hosts that
// are down could be overrepresented, and end the quorum in a plain etcd outage.
type witnessRegion [2]witnessGroup

// witnessSet has the witnesses of one server, including its own host.
type witnessSet []witnessRegion

func getWitness(server cluster.Member) witness { return witness{server.Region, server.GetHost()} }

// rankServers returns the servers of region, the live ones first, in an order that is specific to self.
func rankServers(roster *cluster.Roster, self cluster.Member, region string) []cluster.Member {
	return cluster.RankMembers(string(self.ID), roster.ListMembers(cluster.RoleServer, region))
}

// listPolledServers returns the live servers of host, or all of its servers if none is live.
func listPolledServers(roster *cluster.Roster, self cluster.Member, host witness) []cluster.Member {
	servers := slices.DeleteFunc(rankServers(roster, self, host.region), func(server cluster.Member) bool { return getWitness(server) != host })
	if downIndex := slices.IndexFunc(servers, func(server cluster.Member) bool { return !server.Live }); downIndex > 0 {
		return servers[:downIndex]
	}
	return servers
}

// selectWitnesses returns hosts of every region that has self or a registered server. A server that is draining or down
// counts until its removal, because its host can be on etcd's side of a partition.
func selectWitnesses(roster *cluster.Roster, self cluster.Member) (set witnessSet) {
	self.Live = true
	isListed := make(map[witness]bool)
	for _, region := range append([]string{self.Region}, roster.ListNearestRegions(self.Region)...) {
		servers := rankServers(roster, self, region)
		if region == self.Region {
			servers = slices.Insert(servers, 0, self)
		}
		var live, down []witness
		for _, server := range servers {
			host := getWitness(server)
			if !isListed[host] && server.Live {
				live = append(live, host)
			} else if !isListed[host] {
				down = append(down, host)
			}
			isListed[host] = true
		}
		if len(servers) > 0 {
			set = append(set, witnessRegion{{live, len(live)}, {down, len(down)}})
		}
	}
	for regionIndex, region := range set {
		for groupIndex, group := range region {
			share := (witnessSampleSize*group.hostCount + len(isListed) - 1) / len(isListed)
			set[regionIndex][groupIndex].witnesses = group.witnesses[:min(max(share, minRegionWitnessCount), group.hostCount)]
		}
	}
	return set
}

// listOtherHosts returns the witnesses except the host of self.
func (s witnessSet) listOtherHosts(self cluster.Member) (hosts []witness) {
	for _, region := range s {
		for _, group := range region {
			hosts = append(hosts, group.witnesses...)
		}
	}
	return slices.DeleteFunc(hosts, func(host witness) bool { return host == getWitness(self) })
}

// hasQuorum reports whether the witnesses that answer represent a majority both of the hosts and of the regions. One
// silent witness never ends the quorum, because saved segments stay fetchable after any one crash.
func (s witnessSet) hasQuorum(isAnswering func(witness) bool) bool {
	silentCount, answeringRegionCount, hostCount, answeringHostCount := 0, 0, 0, 0.0
	for _, region := range s {
		regionAnswerCount := 0
		for _, group := range region {
			answerCount := 0
			for _, host := range group.witnesses {
				if isAnswering(host) {
					answerCount++
				}
			}
			silentCount += len(group.witnesses) - answerCount
			regionAnswerCount += answerCount
			hostCount += group.hostCount
			answeringHostCount += float64(group.hostCount*answerCount) / float64(max(len(group.witnesses), 1))
		}
		answeringRegionCount += min(regionAnswerCount, 1)
	}
	return silentCount <= 1 || (2*answeringHostCount > float64(hostCount) && 2*answeringRegionCount > len(s))
}
