// Package requestbody buffers the bodies of uploads, within limits of size, time and memory.
package requestbody

import (
	"context"
	"errors"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

// KeyVerifier is the part of metadata.Client that a Reader uses.
type KeyVerifier interface {
	VerifyKey(ctx context.Context, stream, key string) error
}

// Reader checks a stream key before it buffers a body. A key that cannot be verified in time is
// left to the stream's owner, so a broadcast can change nodes while etcd is unreachable. The
// bodies of such requests share two memory limits, one of which is for keys that the cluster has issued.
// A Reader is safe for concurrent use.
type Reader struct {
	keys            KeyVerifier
	keyCheckTimeout time.Duration
	maxBytes        int
	budget          *Budget
}

// NewReader returns a Reader of bodies of at most maxBytes.
func NewReader(keys KeyVerifier, keyCheckTimeout time.Duration, maxBytes int, budget *Budget) *Reader {
	return &Reader{keys, keyCheckTimeout, maxBytes, budget}
}

// UseBody calls use with the body of request, and returns its error. The body counts against the
// memory limit until use returns. Other errors are of type *api.Problem.
func (r *Reader) UseBody(writer http.ResponseWriter, request *http.Request, stream, key string, use func(body []byte) error) error {
	keyErr := r.verifyKey(request.Context(), stream, key)
	if errors.Is(keyErr, metadata.ErrInvalidKey) {
		return api.NewInvalidKeyProblem(stream)
	}
	upload := r.budget.BeginCheckedUpload(stream, key, keyErr)
	defer upload.Close()
	body, err := upload.ReadBody(writer, request, r.maxBytes)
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
