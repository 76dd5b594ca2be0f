package hlsupload

import (
	"bytes"
	"cmp"
	"io"
	"net/http"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

// getLatestService returns s, or the Service that has replaced it after a restore of etcd.
func (s *Service) getLatestService() *Service {
	if s.options.Latest == nil {
		return s
	}
	return cmp.Or(s.options.Latest.Load(), s)
}

// bufferSectionBody detaches the body of request from its connection, which a restore of etcd closes, unless it is too large for a section.
// maxKeyWaiterCount bounds the memory, so the size of other requests cannot displace a section.
func bufferSectionBody(writer http.ResponseWriter, request *http.Request) error {
	prefix, err := requestbody.ReadPrefix(writer, request, media.MaxInitializationBytes+1)
	if err != nil {
		return err
	}
	if len(prefix) > media.MaxInitializationBytes {
		request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(prefix), request.Body))
	} else {
		request.Body = io.NopCloser(bytes.NewReader(prefix))
	}
	return nil
}
