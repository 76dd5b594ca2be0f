package access

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"net/http"
	"strings"

	"bitlark.example/bitlark/internal/api"
)

// Class states who may use a route. The zero value is invalid.
type Class int

const (
	// ClassPublic needs no credential. The route must reveal no media and no playlist.
	ClassPublic Class = iota + 1
	// ClassViewer reveals the media or a playlist of the {stream} in its pattern. Options.Viewers checks each request.
	ClassViewer
	// ClassSlotOwner changes the slot that the request's token names. Its handler verifies the token to find that slot.
	ClassSlotOwner
	// ClassPublisher needs the stream key. The stream's owner verifies it, in order with the saves.
	ClassPublisher
	// ClassAdmin needs the admin token. Its requests have an api.Command.
	ClassAdmin
)

// Options configures a Mux.
type Options struct {
	// Viewers is required for routes of ClassViewer.
	Viewers ViewerGuard
	// AdminToken authorizes ClassAdmin. With "", every such request is refused.
	AdminToken string
	// ReadToken, unless "", authorizes the GET and HEAD requests of ClassAdmin, so those must reveal no credential.
	ReadToken string
	// WrapHandler, unless nil, returns the handler to register for pattern. It runs after the check of the route's class.
	WrapHandler func(pattern string, handler http.Handler) http.Handler
}

// ViewerGuard checks the requests of ClassViewer. Guard implements it.
type ViewerGuard interface {
	// ServeViewer either calls next or refuses request.
	ServeViewer(writer http.ResponseWriter, request *http.Request, next http.Handler)
}

// Mux is an http.ServeMux whose routes each have a Class.
type Mux struct {
	options Options
	routes  http.ServeMux
}

// NewMux returns a Mux without routes.
func NewMux(options Options) *Mux { return &Mux{options: options} }

// Handle registers handler for an http.ServeMux pattern. It panics if class is invalid or cannot be checked, and
// if pattern is a playback route of another class than ClassViewer.
func (m *Mux) Handle(pattern string, class Class, handler http.Handler) {
	if m.options.WrapHandler != nil {
		handler = m.options.WrapHandler(pattern, handler)
	}
	switch viewers := m.options.Viewers; {
	case class != ClassViewer && IsPlaybackRoute(pattern):
		panic(fmt.Sprintf("playback route %q has access class %d, expected ClassViewer", pattern, class))
	case class == ClassPublic, class == ClassSlotOwner, class == ClassPublisher:
		m.routes.Handle(pattern, handler)
	case class == ClassViewer && viewers != nil:
		m.routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) { viewers.ServeViewer(writer, request, handler) })
	case class == ClassAdmin:
		m.routes.Handle(pattern, requireAdmin(m.options, handler))
	default:
		panic(fmt.Sprintf("route %q has access class %d, which this Mux cannot check", pattern, class))
	}
}

// IsPlaybackRoute reports whether pattern matches GET requests below the two prefixes that serve streams.
func IsPlaybackRoute(pattern string) bool {
	path := strings.TrimPrefix(pattern, http.MethodGet+" ")
	return strings.HasPrefix(path, "/hls/") || strings.HasPrefix(path, "/v1/streams/")
}

// HandleFunc is Handle for a function.
func (m *Mux) HandleFunc(pattern string, class Class, handler http.HandlerFunc) {
	m.Handle(pattern, class, handler)
}

// ServeHTTP implements http.Handler.
func (m *Mux) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.routes.ServeHTTP(writer, request)
}

// FindPattern returns the pattern of the route of request.
func (m *Mux) FindPattern(request *http.Request) string {
	_, pattern := m.routes.Handler(request)
	return pattern
}

func requireAdmin(options Options, next http.Handler) http.HandlerFunc {
	isAdminToken, isReadToken := newTokenMatcher(options.AdminToken), newTokenMatcher(options.ReadToken)
	return func(writer http.ResponseWriter, request *http.Request) {
		switch token := api.GetBearerToken(request.Header); {
		case isAdminToken(token), isReadToken(token) && (request.Method == http.MethodGet || request.Method == http.MethodHead):
			next.ServeHTTP(writer, api.AttachCommand(request))
		case isReadToken(token):
			api.WriteError(writer, api.NewProblem(http.StatusForbidden, api.ProblemUnauthorized,
				"the read token does not allow %s, which needs the admin token", request.Method))
		default:
			api.WriteError(writer, api.NewProblem(http.StatusUnauthorized, api.ProblemUnauthorized, "the admin token is missing or invalid"))
		}
	}
}

// newTokenMatcher returns a comparison in constant time. Nothing matches an empty expected.
func newTokenMatcher(expected string) func(actual string) bool {
	expectedDigest := sha256.Sum256([]byte(expected)) // Digests also hide the token's length.
	return func(actual string) bool {
		actualDigest := sha256.Sum256([]byte(actual))
		return expected != "" && subtle.ConstantTimeCompare(actualDigest[:], expectedDigest[:]) == 1
	}
}
