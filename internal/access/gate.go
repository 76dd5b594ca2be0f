package access

import (
	"net/http"
	"time"
)

// responseGate is the http.ResponseWriter of a request that has arrived without a lease. It replaces a successful
// response by a refusal, unless Guard.authorizeResponse permits it. It has no Unwrap method, which would bypass it.
type responseGate struct {
	writer  http.ResponseWriter
	guard   *Guard
	request *http.Request
	stream  string
	// takedownEpoch is the stream's Policy.TakedownEpoch at the arrival of request.
	takedownEpoch uint64
	receivedAt    time.Time

	isDecided bool
	refusal   error // Not nil once a refusal has replaced the response.
}

// decideResponse returns nil if the handler's response, which has status, may be sent.
func (g *responseGate) decideResponse(status int) error {
	if !g.isDecided && status < http.StatusMultipleChoices {
		g.refusal = g.guard.authorizeResponse(g.request, g.stream, g.takedownEpoch, g.receivedAt)
		if g.refusal != nil {
			clear(g.writer.Header())
			g.guard.writeRefusal(g.writer, g.request, g.refusal)
		}
	}
	g.isDecided = true
	return g.refusal
}

func (g *responseGate) Header() http.Header {
	if g.refusal != nil {
		return make(http.Header)
	}
	return g.writer.Header()
}

func (g *responseGate) WriteHeader(status int) {
	if g.decideResponse(status) == nil {
		g.writer.WriteHeader(status)
	}
}

func (g *responseGate) Write(body []byte) (int, error) {
	if err := g.decideResponse(http.StatusOK); err != nil {
		return 0, err
	}
	return g.writer.Write(body)
}

// FlushError serves http.ResponseController.
func (g *responseGate) FlushError() error {
	if err := g.decideResponse(http.StatusOK); err != nil {
		return err
	}
	return http.NewResponseController(g.writer).Flush()
}

// SetWriteDeadline serves http.ResponseController.
func (g *responseGate) SetWriteDeadline(deadline time.Time) error {
	return http.NewResponseController(g.writer).SetWriteDeadline(deadline)
}
