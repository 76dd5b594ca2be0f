package simulator

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
	"bitlark.example/bitlark/internal/placement"
)

const (
	// A viewer's entry list is one of those that were fetched each entryListInterval within maxEntryListAge.
	entryListInterval = time.Second
	maxEntryListAge   = 30 * time.Second
	// knownRegionCount is the number of regions whose directory nodes a viewer knows.
	knownRegionCount = 3
)

// entryList has the node of each server at the same index.
type entryList struct {
	servers []api.EntryServer
	nodes   []*node
}

func (r *region) fetchEntryList(time.Duration) {
	d := r.chooseDirectory()
	if d == nil || r.now < -r.simulation.options.Settle {
		return
	}
	var list entryList
	for _, entry := range placement.BuildEntryList(convertTime(r.now), d.policy, r.simulation.roster, r.name) {
		listed := r.simulation.serversByID[entry.ID]
		list.servers = append(list.servers, api.EntryServer{Region: listed.region.name, Weight: entry.Weight})
		list.nodes = append(list.nodes, &listed.node)
	}
	if r.entryLists = append(r.entryLists, list); len(r.entryLists) > int(maxEntryListAge/entryListInterval) {
		r.entryLists = r.entryLists[1:]
	}
}

// drawCandidates returns the nodes that a viewer of r tries, in order. The initial audience
// enters at directory nodes: at servers its ramp would be a raid on every stream.
func (r *region) drawCandidates(arrivedAt time.Duration) []*node {
	var entries []*node
	if arrivedAt >= -r.simulation.options.Settle && len(r.entryLists) > 0 {
		list := r.entryLists[r.random.IntN(len(r.entryLists))]
		for _, index := range retry.DrawEntries(list.servers, r.random) {
			entries = append(entries, list.nodes[index])
		}
	}
	return retry.ListCandidates(entries, r.directoryOrders[r.random.IntN(len(r.directoryOrders))])
}

// listDirectoryOrders returns the directory nodes that a viewer knows, once for each first node.
func (r *region) listDirectoryOrders() [][]*node {
	regions := append([]*region{r}, r.neighbors...)
	orders := make([][]*node, len(r.directories))
	for first := range orders {
		for _, known := range regions[:min(len(regions), knownRegionCount)] {
			for offset := range known.directories {
				orders[first] = append(orders[first], &known.directories[(first+offset)%len(known.directories)].node)
			}
		}
	}
	return orders
}
