package admin

import (
	"io"
	"net/http"
)

// progressTransport calls reportProgress after each read of a response body.
type progressTransport struct {
	next           http.RoundTripper
	reportProgress func()
}

func (t progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.next.RoundTrip(request)
	if err == nil {
		response.Body = progressBody{ReadCloser: response.Body, reportProgress: t.reportProgress}
	}
	return response, err
}

type progressBody struct {
	io.ReadCloser
	reportProgress func()
}

func (b progressBody) Read(buffer []byte) (int, error) {
	defer b.reportProgress()
	return b.ReadCloser.Read(buffer)
}
