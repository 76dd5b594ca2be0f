package traffic

import (
	"context"
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/client"
)

// entryListLifetime is how long a site may keep an entry list.
const entryListLifetime = 30 * time.Second

// refreshEntryLists fetches the entry list of each region. A region keeps its previous list after an error.
func (l *Load) refreshEntryLists(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	for _, region := range l.listRegions() {
		list, err := client.FetchEntryList(ctx, client.EntryListOptions{URLs: l.orderDirectoryURLs(region), Region: region, Transport: l.transport})
		if err != nil {
			return err
		}
		l.entryLists.Store(region, list)
	}
	return nil
}

// getEntryList returns nil for a viewer that enters at directory nodes. With Options.EntersAtServers, a
// quarter of each kind of viewer still does.
func (l *Load) getEntryList(viewer viewerSpec) *client.EntryList {
	list, found := l.entryLists.Load(viewer.region)
	if !found || viewer.index%8 >= 6 {
		return nil
	}
	return list.(*client.EntryList)
}

// orderEntryURLs lists the nodes at which a stock viewer joins and resumes: one server of its region, if it
// has an entry list, and then the directory nodes.
func (l *Load) orderEntryURLs(viewer viewerSpec) []string {
	urls := l.orderDirectoryURLs(viewer.region)
	if list := l.getEntryList(viewer); list != nil {
		for _, index := range rand.Perm(len(list.Servers)) {
			if server := list.Servers[index]; server.Region == viewer.region {
				return append([]string{server.URL}, urls...)
			}
		}
	}
	return urls
}
