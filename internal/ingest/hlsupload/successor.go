package hlsupload

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/httpserver"
)

// getLatestService returns s, or the Service that has replaced it after a restore of etcd.
func (s *Service) getLatestService() *Service {
	if s.options.Latest == nil {
		return s
	}
	return cmp.Or(s.options.Latest.Load(), s)
}

// bufferedBody is a request body that no longer depends on its connection, which a restore of etcd closes.
type bufferedBody struct {
	io.ReadCloser
	completedAt time.Time
}

// bufferUnverifiedBody replaces the body of request with a bufferedBody. The caller must call release, also after an error.
func (s *Service) bufferUnverifiedBody(writer http.ResponseWriter, request *http.Request, stream string) (release func(), err error) {
	upload := s.options.UploadBudget.BeginUnverifiedUpload(stream, request.PathValue("key"))
	body, err := upload.ReadBody(writer, request, s.options.MaxSegmentBytes)
	if err == nil {
		request.Body = bufferedBody{io.NopCloser(bytes.NewReader(body)), httpserver.GetRequestEnd(request)}
	}
	return upload.Close, err
}

// getBodyEnd returns the time at which the body of request, which has been read, was complete.
func getBodyEnd(request *http.Request) time.Time {
	if buffered, isBuffered := request.Body.(bufferedBody); isBuffered {
		return buffered.completedAt
	}
	return httpserver.GetRequestEnd(request)
}
