// Package requestbody buffers the bodies of uploads, within limits of size, time and memory.
package requestbody

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"time"

	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

const (
	readTimeout = 30 * time.Second
	// maxUnverifiedBodies is the number of bodies of the maximum size that a node buffers for
	// keys that it cannot verify.
	maxUnverifiedBodies = 16
)

// KeyVerifier is the part of metadata.Client that a Reader uses.
type KeyVerifier interface {
	VerifyKey(ctx context.Context, stream, key string) error
}

// Reader checks a stream key before it buffers a body. A key that cannot be verified in time is
// left to the stream's owner, so a broadcast can change nodes while etcd is unreachable. The
// bodies of such requests share one memory limit. A Reader is safe for concurrent use.
type Reader struct {
	keys            KeyVerifier
	keyCheckTimeout time.Duration
	maxBytes        int
	unverifiedBytes *semaphore.Weighted
}

// NewReader returns a Reader of bodies of at most maxBytes.
func NewReader(keys KeyVerifier, keyCheckTimeout time.Duration, maxBytes int) *Reader {
	return &Reader{keys, keyCheckTimeout, maxBytes, semaphore.NewWeighted(maxUnverifiedBodies * int64(maxBytes))}
}

// UseBody calls use with the body of request, and returns its error. The body counts against the
// memory limit until use returns. Other errors are of type *api.Problem.
func (r *Reader) UseBody(writer http.ResponseWriter, request *http.Request, stream, key string, use func(body []byte) error) error {
	keyErr := r.verifyKey(request.Context(), stream, key)
	if errors.Is(keyErr, metadata.ErrInvalidKey) {
		return api.NewInvalidKeyProblem(stream)
	}
	if keyErr != nil {
		size := request.ContentLength
		if size < 0 || size > int64(r.maxBytes) {
			size = int64(r.maxBytes)
		}
		if !r.unverifiedBytes.TryAcquire(size) {
			return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
				"this node cannot verify the key of stream %q now, and buffers too many such uploads", stream)
		}
		defer r.unverifiedBytes.Release(size)
	}
	body, err := ReadAll(writer, request, r.maxBytes)
	if err != nil {
		return err
	}
	return use(body)
}

func (r *Reader) verifyKey(ctx context.Context, stream, key string) error {
	if key == "" {
		return metadata.ErrInvalidKey
	}
	ctx, cancel := context.WithTimeout(ctx, r.keyCheckTimeout)
	defer cancel()
	return r.keys.VerifyKey(ctx, stream, key)
}

// ReadAll reads a whole request body of at most maxBytes within 30 s. Its error is an *api.Problem.
func ReadAll(writer http.ResponseWriter, request *http.Request, maxBytes int) ([]byte, error) {
	if request.ContentLength > int64(maxBytes) {
		return nil, api.NewTooLargeProblem(maxBytes)
	}
	// The calls fail only for a closed connection, which the read reports, or a test recorder.
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(readTimeout))
	body := bytes.NewBuffer(make([]byte, 0, max(request.ContentLength, 0)+bytes.MinRead))
	_, err := body.ReadFrom(http.MaxBytesReader(writer, request.Body, int64(maxBytes)))
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return nil, api.NewTooLargeProblem(maxBytes)
	case errors.Is(err, os.ErrDeadlineExceeded): // A pause of this node or of the link must not reject the upload permanently.
		return nil, api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
			"only %d bytes of the body have arrived within %v", body.Len(), readTimeout)
	case err != nil:
		return nil, api.NewInvalidRequest("the body is truncated after %d bytes: %v", body.Len(), err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body.Bytes(), nil
}
