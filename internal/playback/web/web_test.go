package web

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/cluster"
)

func TestRoutes(t *testing.T) {
	self := cluster.Member{ID: "a", Role: cluster.RoleDirectory, Region: "east", PublicURL: "http://a", Live: true}
	other := cluster.Member{ID: "b", Role: cluster.RoleDirectory, Region: "west", PublicURL: `http://b"><script>`, Live: true}
	mux := accesstest.NewMux()
	RegisterRoutes(mux, self, cluster.NewRoster([]cluster.Member{self, other}))
	mux.HandleFunc("GET /v1/streams/go/live", access.ClassViewer, func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, "http://server"+request.URL.RequestURI(), http.StatusTemporaryRedirect)
	})
	for _, testCase := range []struct {
		path    string
		status  int
		content string
	}{
		{"/watch/Chess", http.StatusOK, `data-stream="chess" data-fallbacks="http://b&#34;&gt;&lt;script&gt;"`},
		{"/watch/chess/", http.StatusOK, `data-stream="chess"`},
		{"/watch/chess?region=west", http.StatusOK, `<script data-url="/v1/streams/chess/live?parts=1&amp;offset=0&amp;max_stale=2.5&amp;region=west">`},
		{"/watch/go?region=west", http.StatusOK, `data-url="http://server/v1/streams/go/live?parts=1&amp;offset=0&amp;max_stale=2.5&amp;region=west"`},
		{"/assets/watch.bundle.js", http.StatusOK, "class RaidNotice"},
		{"/watch/%3Cscript%3E", http.StatusBadRequest, "stream name"},
		{"/assets/player.js", http.StatusOK, "class Player"},
		{"/assets/hlsjs/LICENSE", http.StatusOK, "Apache License"},
		{"/assets/..%2Fwatch.html", http.StatusNotFound, "no asset"},
	} {
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, testCase.path, nil))
		if recorder.Code != testCase.status || !strings.Contains(recorder.Body.String(), testCase.content) {
			t.Errorf("GET %s = %d %.600s, expected %d with %q", testCase.path, recorder.Code, recorder.Body, testCase.status, testCase.content)
		}
	}
}

// A repeated name is a syntax error in the bundle, which the checks of the separate modules cannot find.
func TestBundleDeclaresEachNameOnce(t *testing.T) {
	bundle := bundleModule(os.DirFS("assets"), "watch.js", map[string]bool{})
	isDeclared := make(map[string]bool)
	for _, match := range regexp.MustCompile(`(?m)^(?:export )?(?:async )?(?:const|let|class|function) (\w+)`).FindAllSubmatch(bundle, -1) {
		if name := string(match[1]); isDeclared[name] {
			t.Errorf("the bundle declares %s twice", name)
		} else {
			isDeclared[name] = true
		}
	}
	if !isDeclared["Player"] {
		t.Error("the bundle does not declare Player")
	}
}
