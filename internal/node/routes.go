package node

import (
	"io"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
)

const routeUnmatched = "/"

// newMux returns the routes that every node has. checkHealth decides the answer of /healthz.
func newMux(options access.Options, metrics prometheus.Gatherer, checkHealth func() error) *access.Mux {
	mux := access.NewMux(options)
	mux.Handle("GET /metrics", access.ClassPublic, promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", access.ClassPublic, func(writer http.ResponseWriter, _ *http.Request) {
		if err := checkHealth(); err != nil {
			api.WriteError(writer, err)
			return
		}
		_, _ = io.WriteString(writer, "ok\n")
	})
	mux.HandleFunc(routeUnmatched, access.ClassPublic, func(writer http.ResponseWriter, request *http.Request) { serveUnmatchedRequest(mux, writer, request) })
	return mux
}

// rejectUncleanAdminPaths prevents the redirect by which a ServeMux cleans a path. With an empty stream
// name, it would turn DELETE /v1/admin/streams//raid into the takedown of the stream "raid".
func rejectUncleanAdminPaths(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requested := request.URL.Path
		cleaned := path.Clean(requested)
		if cleaned != strings.TrimSuffix(requested, "/") && (strings.HasPrefix(requested, "/v1/admin/") || strings.HasPrefix(cleaned, "/v1/admin/")) {
			api.WriteError(writer, api.NewInvalidRequest(`path %.200q has an element that is empty, "." or ".."`, requested))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// serveUnmatchedRequest answers CORS preflights, and every request that has no route.
func serveUnmatchedRequest(mux *access.Mux, writer http.ResponseWriter, request *http.Request) {
	api.SetPlaybackHeaders(writer.Header())
	if request.Method == http.MethodOptions {
		writer.Header().Set("Access-Control-Allow-Methods", "GET, HEAD, DELETE")
		writer.Header().Set("Access-Control-Allow-Headers", "*")
		writer.Header().Set("Access-Control-Max-Age", "7200")
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	if allowed := strings.Join(listAllowedMethods(mux, request), ", "); allowed != "" {
		writer.Header().Set("Allow", allowed)
		api.WriteError(writer, api.NewProblem(http.StatusMethodNotAllowed, api.ProblemInvalidRequest, "method is %.20q, expected %s", request.Method, allowed))
		return
	}
	// The path is not echoed, because it may contain a stream key.
	api.WriteError(writer, api.NewProblem(http.StatusNotFound, api.ProblemNotFound, "no route matches this %s request", request.Method))
}

// listAllowedMethods returns the methods for which mux has a route at the path of request.
func listAllowedMethods(mux *access.Mux, request *http.Request) []string {
	return slices.DeleteFunc([]string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}, func(method string) bool {
		return mux.FindPattern(&http.Request{Method: method, Host: request.Host, URL: request.URL}) == routeUnmatched
	})
}
