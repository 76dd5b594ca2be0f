package agent

import (
	"context"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/entrylist"
)

// RegisterRoutes adds the entry list to the public routes of a server.
func (a *Agent) RegisterRoutes(mux *access.Mux) {
	mux.Handle(api.RouteEntryList, access.ClassPublic, &entrylist.Handler{OwnRegion: a.options.Self.Region, Roster: a.options.Metadata, BuildList: a.fetchEntryList})
}

func (a *Agent) fetchEntryList(ctx context.Context, region string) []placement.EntryServer {
	response, err := callDirectory(ctx, a, false, func(ctx context.Context, client directorypb.DirectoryClient) (*directorypb.EntryResponse, error) {
		return client.ListEntryServers(ctx, &directorypb.EntryRequest{Region: region})
	})
	if err != nil {
		return placement.BuildEntryListFromRoster(a.options.Metadata.GetRoster(), region)
	}
	entries := make([]placement.EntryServer, len(response.Servers))
	for index, server := range response.Servers {
		entries[index] = placement.EntryServer{ID: cluster.NodeID(server.Id), Weight: server.Weight}
	}
	return entries
}
