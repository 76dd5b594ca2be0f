package node

import (
	"net/http"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/timeouts"
)

// pageGrantTimeout is long, because a browser does not repeat the request for a page or a script.
const pageGrantTimeout = 10 * time.Second

// newDocumentPacer returns the access.Options.WrapHandler of a server. It paces the large responses that need no slot, and whose
// handlers do not use scheduler themselves.
func newDocumentPacer(scheduler *egress.Scheduler) func(pattern string, handler http.Handler) http.Handler {
	return func(pattern string, handler http.Handler) http.Handler {
		switch {
		case strings.HasPrefix(pattern, "GET /watch/"), strings.HasPrefix(pattern, "GET /assets/"):
			return scheduler.PaceHandler(handler, pageGrantTimeout)
		case pattern == api.RouteListSegments, pattern == api.RouteClip:
			return scheduler.PaceHandler(handler, timeouts.HoldTime)
		}
		return handler
	}
}
