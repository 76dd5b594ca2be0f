package hlsupload

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/httpserver"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/requestbody"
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

// bufferSectionBody replaces the body of request with a bufferedBody, unless it is too large for a section.
// maxKeyWaiterCount bounds the memory, so the size of other requests cannot displace a section.
func bufferSectionBody(writer http.ResponseWriter, request *http.Request) error {
	prefix, err := requestbody.ReadPrefix(writer, request, media.MaxInitializationBytes+1)
	if err != nil {
		return err
	}
	if len(prefix) > media.MaxInitializationBytes {
		request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(prefix), request.Body))
	} else {
		request.Body = bufferedBody{io.NopCloser(bytes.NewReader(prefix)), httpserver.GetRequestEnd(request)}
	}
	return nil
}

// getBodyEnd returns the time at which the body of request, which has been read, was complete.
func getBodyEnd(request *http.Request) time.Time {
	if buffered, isBuffered := request.Body.(bufferedBody); isBuffered {
		return buffered.completedAt
	}
	return httpserver.GetRequestEnd(request)
}
