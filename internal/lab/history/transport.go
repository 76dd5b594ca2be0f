package history

import (
	"bytes"
	"io"
	"net/http"

	"bitlark.example/bitlark/internal/api"
)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// WrapTransport returns a transport that records each exchange of base as one of v. It sits below
// the client, so it sees duplicates and redirects that the client hides.
func (v *Viewer) WrapTransport(base http.RoundTripper) http.RoundTripper {
	return roundTripFunc(func(request *http.Request) (*http.Response, error) {
		response, err := v.recorder.observeRoundTrip(base, request, func(response *http.Response, body []byte, timing Timing) {
			v.RecordExchange(parseExchange(request, response, body, timing))
		})
		if err == nil && response.StatusCode == http.StatusOK && response.Header.Get(api.HeaderGap) != "" {
			marker := parseExchange(request, nil, nil, Timing{FinishedAt: v.recorder.readClock()})
			marker.IsMarker, marker.Gap = true, parseGap(response.Header)
			v.RecordExchange(marker)
		}
		return response, err
	})
}

// WrapPublisherTransport returns a transport that records the uploads that pass through base.
func (r *Recorder) WrapPublisherTransport(base http.RoundTripper) http.RoundTripper {
	return roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if request.Body == nil || request.Body == http.NoBody {
			return base.RoundTrip(request)
		}
		segmentBody, err := io.ReadAll(request.Body)
		request.Body.Close()
		if err != nil {
			return nil, err
		}
		request = request.Clone(request.Context())
		request.Body = io.NopCloser(bytes.NewReader(segmentBody))
		return r.observeRoundTrip(base, request, func(response *http.Response, body []byte, timing Timing) {
			if upload, isUpload := parseUpload(request, segmentBody, response, body, timing); isUpload {
				r.RecordUpload(upload)
			}
		})
	})
}

// exchangeObserver receives a nil response if the exchange failed.
type exchangeObserver func(response *http.Response, body []byte, timing Timing)

// observeRoundTrip calls observe exactly once, provided that the caller closes the response body.
func (r *Recorder) observeRoundTrip(base http.RoundTripper, request *http.Request, observe exchangeObserver) (*http.Response, error) {
	timing := Timing{SentAt: r.readClock()}
	response, err := base.RoundTrip(request)
	if err != nil {
		timing.FinishedAt = r.readClock()
		observe(nil, nil, timing)
		return nil, err
	}
	const maxPreallocatedBytes = 16 << 20
	response.Body = &observedBody{
		ReadCloser: response.Body,
		recorder:   r,
		response:   response,
		timing:     timing,
		data:       make([]byte, 0, min(max(response.ContentLength, 0), maxPreallocatedBytes)),
		observe:    observe,
	}
	return response, nil
}

type observedBody struct {
	io.ReadCloser
	recorder *Recorder
	response *http.Response
	timing   Timing
	data     []byte
	observe  exchangeObserver // Nil after it has been called.
}

func (b *observedBody) Read(buffer []byte) (int, error) {
	length, err := b.ReadCloser.Read(buffer)
	b.data = append(b.data, buffer[:length]...)
	if isComplete := err == io.EOF || int64(len(b.data)) == b.response.ContentLength; isComplete || err != nil {
		b.finishExchange(isComplete)
	}
	return length, err
}

func (b *observedBody) Close() error {
	b.finishExchange(false)
	return b.ReadCloser.Close()
}

// finishExchange treats an incomplete 2xx response as a failure. For other responses the status
// and the headers suffice.
func (b *observedBody) finishExchange(isComplete bool) {
	if b.observe == nil {
		return
	}
	b.timing.FinishedAt = b.recorder.readClock()
	response := b.response
	if !isComplete && (response.StatusCode == http.StatusOK || response.StatusCode == http.StatusCreated) {
		response = nil
	}
	b.observe(response, b.data, b.timing)
	b.observe = nil
}
