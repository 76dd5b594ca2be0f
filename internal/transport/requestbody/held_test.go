package requestbody

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

type heldWriter struct{ http.ResponseWriter }

func (heldWriter) IsHeld() bool { return true }

// Eight variants with segments of 1 s send 16 requests a second.
func TestStreamHoldsTheSmallRequestsOfEightVariantsForTwoMinutes(t *testing.T) {
	const requestCount = 16 * 120
	budget := NewBudget(16 << 20)
	for index := range requestCount {
		request := httptest.NewRequest(http.MethodPut, "/", strings.NewReader("body"))
		if _, err := budget.BeginUpload("show", "key").ReadBody(heldWriter{httptest.NewRecorder()}, request, 100); err != nil {
			t.Fatalf("request %d of %d: %v, expected that it is held", index, requestCount, err)
		}
	}
}
