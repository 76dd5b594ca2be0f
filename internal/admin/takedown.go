package admin

import (
	"context"
	"net/http"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func (s *Service) takeDownStream(ctx context.Context, writer http.ResponseWriter, _ *http.Request, stream string) error {
	if err := s.options.Metadata.TakeDownStream(ctx, stream, ownership.BuildTakedownRecord); err != nil {
		return err
	}
	s.options.Logger.Info("stream taken down", "stream", stream)
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
