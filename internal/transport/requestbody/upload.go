package requestbody

import (
	"errors"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

const (
	readTimeout = 30 * time.Second
	// initialBufferBytes is the first allocation for a body of unknown length.
	initialBufferBytes = 64 << 10
)

// Upload is one request's share of a Budget. One goroutine calls its methods.
type Upload struct {
	budget      *Budget
	pool        *pool
	stream      string
	accountName string
	closed      chan struct{}
	// progressAt is the time of the last byte, and advancedAt that of the last step of advanceDivisor, or zero.
	progressAt, advancedAt atomic.Pointer[time.Time]

	// Budget.mu guards the fields below.
	chargedBytes, heldBytes int
	sequence                uint64 // Orders the first reservations.
	interruptRead           func() // Not nil while the body is incomplete.
	isAborted               bool
}

// Close releases the upload's memory.
func (u *Upload) Close() {
	u.budget.mu.Lock()
	defer u.budget.mu.Unlock()
	u.setCharge(0)
	u.addHeldBytes(-u.heldBytes)
	close(u.closed)
}

// ReadBody reads a whole request body of at most maxBytes within getReadTimeout. Its error is an
// *api.Problem, after which the caller must call Close without blocking.
func (u *Upload) ReadBody(writer http.ResponseWriter, request *http.Request, maxBytes int) ([]byte, error) {
	if request.ContentLength > int64(maxBytes) {
		return nil, api.NewTooLargeProblem(maxBytes)
	}
	if u.pool == &u.budget.verified {
		httpserver.ChargeConnection(request.Context(), u.stream)
	}
	// The calls fail only for a closed connection, which the read reports, or a test recorder.
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(getReadTimeout(request)))
	interruptRead := func() { _ = controller.SetReadDeadline(time.Now()) }
	u.progressAt.Store(new(time.Now()))
	u.advancedAt.Store(new(time.Time))
	u.setInterrupt(interruptRead)
	body, err := u.fillBuffer(request, maxBytes)
	if isAborted := u.setInterrupt(nil); isAborted {
		err = newMemoryProblem()
	}
	if err != nil {
		interruptRead() // net/http would otherwise wait for the remaining body before it responds.
		writer.Header().Set("Connection", "close")
		return nil, err
	}
	_ = controller.SetReadDeadline(time.Time{})
	return u.trimBody(body), nil
}

func getReadTimeout(request *http.Request) time.Duration {
	if api.MayBeInitializationSection(request) {
		return api.InitializationSectionTimeout
	}
	return readTimeout
}

func (u *Upload) setInterrupt(interruptRead func()) (isAborted bool) {
	u.budget.mu.Lock()
	defer u.budget.mu.Unlock()
	u.interruptRead = interruptRead
	return u.isAborted
}

func (u *Upload) fillBuffer(request *http.Request, maxBytes int) ([]byte, error) {
	var body []byte
	for advancedBytes := 0; ; {
		if len(body) == cap(body) {
			// One spare byte distinguishes the end of the body from an excess.
			capacity := int(request.ContentLength) + 1
			if capacity <= len(body) {
				capacity = min(max(2*len(body), initialBufferBytes), maxBytes+1)
			}
			if err := u.ReserveBytes(capacity); err != nil {
				return nil, err
			}
			body = append(make([]byte, 0, capacity), body...)
		}
		readCount, err := request.Body.Read(body[len(body):cap(body)])
		body = body[:len(body)+readCount]
		now := time.Now()
		if u.progressAt.Store(&now); len(body)-advancedBytes >= cap(body)/advanceDivisor {
			advancedBytes = len(body)
			u.advancedAt.Store(&now)
		}
		switch {
		case len(body) > maxBytes:
			return nil, api.NewTooLargeProblem(maxBytes)
		case errors.Is(err, io.EOF):
			return body, nil
		case err != nil:
			return nil, newReadProblem(request, len(body), err)
		}
	}
}

func newReadProblem(request *http.Request, byteCount int, err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) { // A pause of this node or of the link must not reject the upload permanently.
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
			"only %d bytes of the body have arrived within %v", byteCount, getReadTimeout(request))
	}
	return api.NewInvalidRequest("the body is truncated after %d bytes: %v", byteCount, err)
}

// ReadPrefix reads the first maxBytes of a request body, or all of a shorter one, within getReadTimeout.
// No Budget counts them, so the caller must limit its calls. The error is an *api.Problem.
func ReadPrefix(writer http.ResponseWriter, request *http.Request, maxBytes int64) ([]byte, error) {
	controller := http.NewResponseController(writer) // See ReadBody for its errors.
	_ = controller.SetReadDeadline(time.Now().Add(getReadTimeout(request)))
	prefix, err := io.ReadAll(io.LimitReader(request.Body, maxBytes))
	if err != nil {
		writer.Header().Set("Connection", "close")
		return nil, newReadProblem(request, len(prefix), err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return prefix, nil
}
