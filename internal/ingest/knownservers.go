package ingest

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// knownServerLifetime covers the time from the first roster of an etcd that has lost data to its fence.
const knownServerLifetime = 30 * time.Second

// knownServers has the last time at which each server was in the roster.
type knownServers map[cluster.NodeID]time.Time

func (k knownServers) observeRoster(now time.Time, roster *cluster.Roster) {
	maps.DeleteFunc(k, func(_ cluster.NodeID, seenAt time.Time) bool { return now.Sub(seenAt) > knownServerLifetime })
	for _, member := range roster.ListMembers(cluster.RoleServer, cluster.AllRegions) {
		k[member.ID] = now
	}
}

func (k knownServers) listIDs() []cluster.NodeID { return slices.Sorted(maps.Keys(k)) }
