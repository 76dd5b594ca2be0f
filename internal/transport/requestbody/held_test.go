package requestbody

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// Eight variants with segments of 1 s send 16 requests a second.
func TestStreamHoldsTheSmallRequestsOfEightVariantsForTwoMinutes(t *testing.T) {
	const requestCount = 16 * 120
	budget := NewBudget(16 << 20)
	for index := range requestCount {
		request := httptest.NewRequest(http.MethodPut, "/", strings.NewReader("body"))
		upload := budget.BeginUpload("show", "key")
		if _, err := upload.ReadBody(httptest.NewRecorder(), request, 100); err != nil || !upload.HoldBody() {
			t.Fatalf("request %d of %d: %v, expected that it is held", index, requestCount, err)
		}
	}
}
