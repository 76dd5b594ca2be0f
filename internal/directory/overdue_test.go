package directory_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/token"
)

func TestOverdueLookupIsRefusedAndKeepsItsRank(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		signed := f.signer.SignToken(token.Claims{ViewerID: 7, Stream: "chess", Server: "lost", ExpiresAt: time.Now().Add(token.Lifetime)})
		request, recorder := httptest.NewRequest(http.MethodGet, chessURL+"?token="+signed, nil), httptest.NewRecorder()
		request.Header.Set(api.HeaderOverdue, "1")
		f.directories["east-directory-0"].mux.ServeHTTP(recorder, request)
		if recorder.Code != http.StatusServiceUnavailable || !strings.Contains(recorder.Body.String(), string(api.ProblemResumeTimeout)) {
			t.Fatalf("response = %d %s, expected 503 %s", recorder.Code, recorder.Body, api.ProblemResumeTimeout)
		}
		checkMatch(t, recorder.Header().Get("Link"), `<.+token=(.+)>; rel="next"`)
	})
}
