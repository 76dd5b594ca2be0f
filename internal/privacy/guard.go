package privacy

import (
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/signature"
)

// NewGuard returns a handler that answers 403 to each playback request for a private stream that
// lacks a valid signature, and passes all other requests to next.
func (p *Policy) NewGuard(next http.Handler) http.Handler {
	// A ServeMux of its own makes the guard parse paths exactly as the routes behind it do.
	mux := http.NewServeMux()
	mux.Handle("/", next)
	for _, route := range api.ListPlaybackRoutes() {
		mux.HandleFunc(route, func(writer http.ResponseWriter, request *http.Request) {
			if err := p.checkRequest(request); err != nil {
				api.SetPlaybackHeaders(writer.Header())
				p.options.Signer.RenewOnRefusal(writer.Header(), request.URL, err)
				api.WriteError(writer, err)
				return
			}
			next.ServeHTTP(writer, request)
		})
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if current := p.getRules(); len(current.patterns) == 0 && p.isViewCurrent() {
			next.ServeHTTP(writer, request)
			return
		}
		mux.ServeHTTP(writer, request)
	})
}

func (p *Policy) checkRequest(request *http.Request) error {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return err
	}
	if !p.getRules().isPrivate(stream) && !p.waitForCurrentView(request.Context()) {
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
			"node %s reaches neither etcd nor another node, so it cannot tell whether stream %s is private", p.options.Self.ID, stream)
	}
	current := p.getRules()
	if !current.isPrivate(stream) {
		return nil
	}
	signed := getSignature(request)
	if signed != "" && len(current.secrets) == 0 {
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable, "stream %s is private, and node %s has no playback secret", stream, p.options.Self.ID)
	}
	if cause := signature.VerifySignature(current.secrets, stream, signed, time.Now()); cause != nil {
		return api.NewProblem(http.StatusForbidden, api.ProblemUnauthorized, "stream %s is private, and %v", stream, cause)
	}
	return nil
}

func getSignature(request *http.Request) string {
	if _, signed := api.SplitTokenAndSignature(request); signed != "" {
		return signed
	}
	return request.URL.Query().Get(api.QuerySignature)
}
