package directory

import "context"

// CheckLive returns nil if stream is live, an *api.Problem if it is not, and another error if the node cannot tell.
func (s *Service) CheckLive(ctx context.Context, stream string) error {
	return s.checkRoutable(ctx, stream, false)
}
