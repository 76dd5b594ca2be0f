package directory

import (
	"context"
	"time"

	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
)

func (s *Service) buildEntryList(_ context.Context, region string) []placement.EntryServer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return placement.BuildEntryList(time.Now(), s.options.Policy, s.options.Metadata.GetRoster(), region)
}

func (r *rpcServer) ListEntryServers(ctx context.Context, request *directorypb.EntryRequest) (*directorypb.EntryResponse, error) {
	if err := waitForClose(ctx, r.warm); err != nil {
		return nil, err
	}
	if err := r.checkRegionVisible(ctx); err != nil {
		return nil, err
	}
	response := &directorypb.EntryResponse{}
	for _, entry := range r.buildEntryList(ctx, r.normalizeRegion(request.Region)) {
		response.Servers = append(response.Servers, &directorypb.EntryResponse_Server{Id: string(entry.ID), Weight: entry.Weight})
	}
	return response, nil
}
