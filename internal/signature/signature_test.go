package signature

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/credentials"
)

const testSecret = "0123456789abcdef"

func TestSignMatchesTheDocumentedFormula(t *testing.T) {
	// printf paid-1:2000000000 | openssl dgst -sha256 -hmac 0123456789abcdef
	const expected = "2000000000-a70c905e57d5a3a9757aa2f7b764551eafb2e55e1e719b9a3a848514bb1c11a0"
	if actual := CreateSignature([]byte(testSecret), "paid-1", time.Unix(2000000000, 0)); actual != expected {
		t.Errorf("signature = %s, expected %s", actual, expected)
	}
}

func TestGuard(t *testing.T) {
	guard := NewGuard(credentials.Secrets{[]byte("newer secret"), []byte(testSecret)}, []string{"paid-*"}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	later := time.Now().Add(time.Hour)
	signatures := strings.NewReplacer(
		"VALID", CreateSignature([]byte(testSecret), "paid-1", later),
		"EXPIRED", CreateSignature([]byte(testSecret), "paid-1", time.Now()),
		"FOREIGN", CreateSignature([]byte("unknown secret"), "paid-1", later))
	for route, expected := range map[string]int{
		"GET /v1/streams/free/live":                         http.StatusOK,
		"PUT /ingest/paid-1/key/index0.ts":                  http.StatusOK,
		"GET /v1/streams/PAID-1/live?signature=VALID":       http.StatusOK,
		"GET /hls/paid-1/s/token~VALID/1/east/7.ts":         http.StatusOK,
		"GET /v1/streams/paid-1/live":                       http.StatusForbidden,
		"GET /v1/streams/%50aid-1/live":                     http.StatusForbidden,
		"HEAD /v1/streams/paid-1/segments/7":                http.StatusForbidden,
		"GET /v1/streams/paid-2/live?signature=VALID":       http.StatusForbidden,
		"GET /hls/paid-1/index.m3u8?signature=EXPIRED":      http.StatusForbidden,
		"GET /hls/paid-1/rewind.m3u8?signature=FOREIGN":     http.StatusForbidden,
		"GET /hls/paid-1/s/token/1/east/steering.json":      http.StatusForbidden,
		"GET /hls/paid-1/s/token~EXPIRED/1/east/media.m3u8": http.StatusForbidden,
	} {
		method, target, _ := strings.Cut(route, " ")
		recorder := httptest.NewRecorder()
		guard.ServeHTTP(recorder, httptest.NewRequest(method, signatures.Replace(target), nil))
		if recorder.Code != expected || (expected != http.StatusOK && recorder.Header().Get("Access-Control-Allow-Origin") != "*") {
			t.Errorf("%s = %d %v, expected %d with CORS headers", route, recorder.Code, recorder.Header(), expected)
		}
	}
}

func FuzzVerifyAcceptsOnlyTheSignedValue(f *testing.F) {
	now := time.Unix(1900000000, 0)
	valid := CreateSignature([]byte(testSecret), "paid-1", now.Add(time.Hour))
	for _, seed := range []string{valid, "+" + valid, "0" + valid, strings.ToUpper(valid), "-", "99999999999999999999-"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, signature string) {
		if err := VerifySignature(credentials.Secrets{[]byte(testSecret)}, "paid-1", signature, now); (err == nil) != (signature == valid) {
			t.Errorf("Verify(%q) = %v", signature, err)
		}
	})
}
