package history

import (
	"bytes"
	"io"
	"net/http"
)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// WrapTransport returns a transport that records each live or HLS exchange of base as one of v. It
// sits below the client, so it sees duplicates and redirects that the client hides.
func (v *Viewer) WrapTransport(base http.RoundTripper) http.RoundTripper {
	return roundTripFunc(func(request *http.Request) (*http.Response, error) {
		started, isPlayback := parseRequest(request)
		if !isPlayback {
			return base.RoundTrip(request)
		}
		started.SentAt = v.recorder.readClock()
		response, err := base.RoundTrip(request)
		if err != nil {
			started.FinishedAt = v.recorder.readClock()
			v.RecordExchange(started)
			return nil, err
		}
		started.HeadersAt = v.recorder.readClock()
		started.parseHeaders(response)
		if started.Status == http.StatusOK {
			v.openExchange.Store(&started)
		}
		v.recorder.observeBody(response, started.Timing, func(body []byte, timing Timing, isComplete bool) {
			finished := started
			finished.Timing = timing
			if !finished.asksForParts && finished.Kind == KindLive && finished.Status == http.StatusOK && (finished.offset > 0 || !isComplete) {
				v.recorder.mu.Lock()
				body = v.held.joinBrokenBody(&finished, body)
				v.recorder.mu.Unlock()
			}
			if !finished.isStreamed {
				finished.parseBody(body, isComplete)
			}
			v.recorder.mu.Lock() // Viewer.Close sees the exchange either open or recorded.
			defer v.recorder.mu.Unlock()
			if finished.isStreamed {
				v.held.joinResponse(&finished, body, isComplete, response.Trailer)
			}
			v.openExchange.CompareAndSwap(&started, nil)
			v.applyExchange(finished)
		})
		return response, nil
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
		recordUpload := func(response *http.Response, body []byte, timing Timing) {
			if upload, isUpload := parseUpload(request, segmentBody, response, body, timing); isUpload {
				r.RecordUpload(upload)
			}
		}
		sentAt := r.readClock()
		response, err := base.RoundTrip(request)
		if err != nil {
			recordUpload(nil, nil, Timing{SentAt: sentAt, FinishedAt: r.readClock()})
			return nil, err
		}
		r.observeBody(response, Timing{SentAt: sentAt, HeadersAt: r.readClock()}, func(body []byte, timing Timing, isComplete bool) {
			if isComplete || response.StatusCode >= http.StatusMultipleChoices {
				recordUpload(response, body, timing)
			} else {
				recordUpload(nil, nil, timing)
			}
		})
		return response, nil
	})
}

type bodyObserver func(body []byte, timing Timing, isComplete bool)

// observeBody calls observe exactly once, provided that the caller closes the response body.
func (r *Recorder) observeBody(response *http.Response, timing Timing, observe bodyObserver) {
	timing.LastByteAt = timing.HeadersAt
	response.Body = &observedBody{
		ReadCloser:    response.Body,
		recorder:      r,
		contentLength: response.ContentLength,
		timing:        timing,
		observe:       observe,
	}
}

type observedBody struct {
	io.ReadCloser
	recorder      *Recorder
	contentLength int64
	timing        Timing
	data          []byte
	observe       bodyObserver // Nil after it has been called.
}

func (b *observedBody) Read(buffer []byte) (int, error) {
	length, err := b.ReadCloser.Read(buffer)
	if length > 0 {
		b.timing.LastByteAt = b.recorder.readClock()
	}
	if int64(length) == b.contentLength {
		b.data = buffer[:length] // The observer returns before the caller can change it.
	} else {
		b.data = append(b.data, buffer[:length]...)
	}
	if isComplete := err == io.EOF || int64(len(b.data)) == b.contentLength; isComplete || err != nil {
		b.finishExchange(isComplete)
	}
	return length, err
}

func (b *observedBody) Close() error {
	b.finishExchange(false)
	return b.ReadCloser.Close()
}

func (b *observedBody) finishExchange(isComplete bool) {
	if b.observe == nil {
		return
	}
	b.timing.FinishedAt = b.recorder.readClock()
	b.observe(b.data, b.timing, isComplete)
	b.observe = nil
}
