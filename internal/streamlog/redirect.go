package streamlog

import (
	"context"
	"sync"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

// startHolderSearch looks for a holder that has the whole window, if a fetch still runs after half of
// readTimeout. A long segment may need longer than that between two servers, at every attempt.
// finishSearch ends the search, and returns the public URL of the nearest such holder, or "".
func (s *Service) startHolderSearch(ctx context.Context, request *logpb.ReadRequest) (finishSearch func() string) {
	stream := request.Stream
	ctx, cancel := context.WithCancel(ctx)
	var search sync.WaitGroup
	var publicURL string
	search.Go(func() {
		// A server that stores the segment never redirects, so no redirect leads back.
		if !timing.SleepFor(ctx, readTimeout/2) || s.lookUpSegment(request).Segment != nil {
			return
		}
		sources := s.listReadSources(s.getKnownRoute(stream))
		for _, id := range sources[:min(len(sources), 2)] {
			described := s.describeStream(ctx, id, &logpb.DescribeRequest{Stream: stream})
			if id == string(s.options.Self.ID) && described.GetMissingCount() == 0 {
				return
			}
			if member, _ := s.options.Metadata.GetRoster().GetMember(cluster.NodeID(id)); described.GetCurrent() &&
				described.MissingCount == 0 && !member.CertificateUnusable {
				publicURL = member.PublicURL
				return
			}
		}
	})
	return func() string {
		cancel()
		search.Wait()
		return publicURL
	}
}
