package streamlog

import (
	"net/http"

	"bitlark.example/bitlark/internal/api"
)

// serveOpenBroadcast starts a broadcast without a segment. A repetition is its heartbeat.
func (s *Service) serveOpenBroadcast(writer http.ResponseWriter, request *http.Request) error {
	submitted, err := newSubmitRequest(request.PathValue("stream"), api.GetBearerToken(request.Header), request.PathValue("broadcast"))
	if err != nil {
		return err
	}
	if request.ContentLength != 0 {
		return api.NewInvalidRequest("the request that opens broadcast %q has a body, expected segments at its path /segments/INDEX", submitted.BroadcastId)
	}
	submitted.Open = true
	response, err := s.submitRequest(request.Context(), submitted)
	if err == nil {
		api.WriteDocument(writer, http.StatusOK, api.OpenResult{UploadURLs: s.listUploadURLs(submitted.Stream, response.Route), MaxBitrateBps: s.options.MaxBitrateBps})
	}
	return err
}
