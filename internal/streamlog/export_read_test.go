package streamlog

import (
	"context"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// ReadSegment reads the default rendition.
func (s *Service) ReadSegment(ctx context.Context, stream string, number uint64) (*segment.Segment, error) {
	return s.ReadRenditionSegment(ctx, stream, "", number)
}

// ListUploads lists the default rendition.
func (s *Service) ListUploads(ctx context.Context, stream string) ([]metadata.EntryHeader, error) {
	return s.ListRenditionUploads(ctx, stream, "")
}
