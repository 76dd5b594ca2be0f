package streamlog

import (
	"context"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// attachLease passes this server's lease of stream on to the server that reads from it.
func (s *Service) attachLease(stream string, response *logpb.ReadResponse) *logpb.ReadResponse {
	if lease := s.options.Leases.GetLease(stream); lease.IsValid() {
		response.Lease = &logpb.Lease{AgeNanos: int64(time.Since(lease.IssuedAt)), Policy: access.EncodePolicy(lease.Policy)}
	}
	return response
}

// callReadSegment keeps the lease in the answer of server id. It returns nil without an answer.
func (s *Service) callReadSegment(ctx context.Context, id string, request *logpb.ReadRequest) *logpb.ReadResponse {
	sentAt := time.Now()
	response, _ := callHolder(ctx, s.holders, id, holder.ReadSegment, request) // An error means no answer.
	if lease := response.GetLease(); lease != nil {
		s.options.Leases.AddLease(request.Stream, access.Lease{
			IssuedAt: sentAt.Add(-time.Duration(lease.AgeNanos)), Policy: access.DecodePolicy(lease.Policy),
		})
	}
	return response
}

// requestLease asks the holders for a lease of stream if this server has none, because a segment from its own disk or
// memory brings none. It reads number 0, which no segment has.
func (s *Service) requestLease(ctx context.Context, stream string) {
	hasLease := func() bool { return s.options.Leases.GetLease(stream).IsValid() }
	if hasLease() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readHedgeDelay)
	defer cancel()
	var calls sync.WaitGroup
	for _, id := range s.listReadSources(s.getKnownRoute(stream)) {
		calls.Go(func() {
			s.callReadSegment(ctx, id, &logpb.ReadRequest{Stream: stream})
			if hasLease() {
				cancel()
			}
		})
	}
	calls.Wait()
}
