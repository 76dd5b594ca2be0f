package directory_test

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
)

func TestRefusalRenewsValidToken(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.metadata.stopEtcd()
		signed := f.signer.SignToken(token.Claims{ViewerID: 7, Stream: "unknown", Server: "lost", ExpiresAt: time.Now().Add(token.Lifetime)})
		path := "/v1/streams/unknown/live?after=4&token=" + signed
		for range 10 {
			link := f.sendRequest(http.MethodGet, eastURL+path, "", "", http.StatusServiceUnavailable).Header().Get("Link")
			path = checkMatch(t, link, `<(/v1/streams/unknown/live\?after=4&token=.+)>; rel="next"`)
			time.Sleep(token.Lifetime / 2)
		}
		_, signed, _ = strings.Cut(path, "token=")
		if claims, err := f.signer.VerifyToken(signed, time.Now()); err != nil || claims.ViewerID != 7 || claims.Server != "lost" {
			t.Errorf("renewed token has the claims %+v and the error %v, expected viewer 7 of server lost", claims, err)
		}
	})
}

func TestRepeatedTokenKeepsItsRankOnlyWhileItsViewerRetries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		signed := f.signer.SignToken(token.Claims{ViewerID: 7, Stream: "chess", Server: "lost", ExpiresAt: time.Now().Add(token.Lifetime)})
		verifyRedirect := func() error {
			_, err := f.signer.VerifyToken(checkMatch(t, f.lookUp(chessURL+"?token="+signed, http.StatusTemporaryRedirect), `.*token=(.+)`), time.Now())
			return err
		}
		for index := range 8 {
			time.Sleep(token.Lifetime * 3 / 4)
			if err := verifyRedirect(); err != nil {
				t.Fatalf("token of redirect %d: %v", index, err)
			}
		}
		time.Sleep(token.Lifetime + time.Second)
		if err := verifyRedirect(); !errors.Is(err, token.ErrExpired) {
			t.Errorf("token after a break in the retries: error = %v, expected ErrExpired", err)
		}
	})
}

func TestTokenThatOnlyTheDirectoryNodesOutageKeepsValidHasItsRankAtTheServer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		signed := f.signer.SignToken(token.Claims{ViewerID: 7, Stream: "chess", Server: "lost", ExpiresAt: time.Now().Add(-token.Lifetime)})
		for _, path := range []string{chessURL, eastURL + "/hls/chess/index.m3u8", eastURL + "/hls/chess/rewind.m3u8"} {
			claims, err := f.signer.VerifyToken(checkMatch(t, f.lookUp(path+"?token="+signed, http.StatusTemporaryRedirect), `.*token=(.+)`), time.Now())
			if err != nil || !claims.ExpiresAt.After(time.Now()) {
				t.Errorf("token of the redirect of %s expires in %v with the error %v, expected a later time", path, time.Until(claims.ExpiresAt), err)
			}
		}
	})
}

func BenchmarkLookupHandlerWithTokens(b *testing.B) {
	f := startFixture(b)
	f.lookUp(chessURL, http.StatusTemporaryRedirect)
	mux := f.directories["east-directory-0"].mux
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		requests := make([]*http.Request, 1000)
		for index := range requests {
			claims := token.Claims{ViewerID: rand.Uint64(), Stream: "chess", Server: "lost", ExpiresAt: time.Now().Add(token.Lifetime)}
			requests[index] = httptest.NewRequest(http.MethodGet, chessURL+"?region=east&token="+f.signer.SignToken(claims), nil)
		}
		for index := 0; iterations.Next(); index++ {
			mux.ServeHTTP(httptest.NewRecorder(), requests[index%len(requests)])
		}
	})
}
