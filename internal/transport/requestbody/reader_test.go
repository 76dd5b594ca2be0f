package requestbody

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/iotest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

const maxTestBytes = 100

// fakeKeys knows the keys "valid" and "invalid", and cannot tell about any other.
type fakeKeys struct{}

func (fakeKeys) VerifyKey(ctx context.Context, _, key string) error {
	switch key {
	case "valid":
		return nil
	case "issued":
		return metadata.ErrIssuedKeyUnverified
	case "invalid":
		return metadata.ErrInvalidKey
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestUnverifiedBodiesShareOneMemoryLimit(t *testing.T) {
	budget := NewBudget(maxTestBytes)
	budget.unverified.limitBytes = unverifiedBodyCount * (maxTestBytes + 1 + requestOverheadBytes)
	reader := NewReader(fakeKeys{}, time.Millisecond, maxTestBytes, budget)
	// checkUpload calls whileBuffered before the request ends, if the body is accepted.
	checkUpload := func(key string, size, expectedStatus int, whileBuffered func()) {
		t.Helper()
		response := httptest.NewRecorder()
		request := httptest.NewRequest(http.MethodPut, "/", bytes.NewReader(make([]byte, size)))
		if err := reader.UseBody(response, request, "show", key, func([]byte) error { whileBuffered(); return nil }); err != nil {
			api.WriteError(response, err)
		}
		if response.Code != expectedStatus {
			t.Fatalf("upload of %d bytes with key %q = %d, expected %d", size, key, response.Code, expectedStatus)
		}
	}
	var bufferBodies func(count int)
	bufferBodies = func(count int) {
		if count > 0 {
			checkUpload("unverified", maxTestBytes, http.StatusOK, func() { bufferBodies(count - 1) })
			return
		}
		checkUpload("unverified", 1, http.StatusServiceUnavailable, func() {})
		checkUpload("valid", maxTestBytes, http.StatusOK, func() {})
		checkUpload("issued", maxTestBytes, http.StatusOK, func() {})
		checkUpload("invalid", 1, http.StatusUnauthorized, func() {})
		checkUpload("", 1, http.StatusUnauthorized, func() {})
	}
	bufferBodies(unverifiedBodyCount)
	checkUpload("unverified", maxTestBytes+1, http.StatusRequestEntityTooLarge, func() {})
	bufferBodies(unverifiedBodyCount) // Every earlier request has released its memory.
}

// A node that is paused while a body arrives finds its read deadline expired, although the upload is valid.
func TestReadTimeoutIsRetryable(t *testing.T) {
	for readErr, expected := range map[error]int{os.ErrDeadlineExceeded: http.StatusServiceUnavailable, io.ErrUnexpectedEOF: http.StatusBadRequest} {
		response := httptest.NewRecorder()
		_, err := NewBudget(maxTestBytes).BeginUpload("show", "key").ReadBody(response, httptest.NewRequest(http.MethodPut, "/", iotest.ErrReader(readErr)), maxTestBytes)
		if api.WriteError(response, err); response.Code != expected {
			t.Errorf("status after %v = %d, expected %d", readErr, response.Code, expected)
		}
	}
}
