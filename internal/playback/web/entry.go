package web

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"time"
)

// lookupTimeout ends a lookup that waits, as for capacity or for etcd. The browser then repeats it while it loads the scripts.
const lookupTimeout = 10 * time.Millisecond

// resolveEntry returns the URL to which lookups redirects the client of pageRequest for entryURL, which saves that client a
// round trip. After any other answer it returns entryURL.
func resolveEntry(lookups http.Handler, pageRequest *http.Request, entryURL string) string {
	ctx, cancel := context.WithTimeout(pageRequest.Context(), lookupTimeout)
	defer cancel()
	request, response := pageRequest.Clone(ctx), headerRecorder{}
	var err error
	if request.URL, err = url.ParseRequestURI(entryURL); err != nil {
		return entryURL
	}
	lookups.ServeHTTP(response, request)
	return cmp.Or(response.Header().Get("Location"), entryURL)
}

// headerRecorder is an http.ResponseWriter that discards the status and the body.
type headerRecorder http.Header

func (r headerRecorder) Header() http.Header          { return http.Header(r) }
func (headerRecorder) WriteHeader(int)                {}
func (headerRecorder) Write(body []byte) (int, error) { return len(body), nil }
