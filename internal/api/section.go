package api

import (
	"net/http"
	"path"
	"time"
)

// InitializationSectionTimeout bounds the body of an initialization section, and separately its wait
// for the cluster. ffmpeg sends it only once, in a request that is open until the first segment is complete.
const InitializationSectionTimeout = 2 * time.Minute

// NewSupersededRunProblem returns the 409 Problem of an ffmpeg file whose run name is below currentName.
func NewSupersededRunProblem(name, currentName uint64) *Problem {
	return NewProblem(http.StatusConflict, ProblemBroadcastReplaced,
		"run name is %d, expected at least %d, which a later ffmpeg has used; restart ffmpeg with a higher run name in its URL", name, currentName)
}

// MayBeInitializationSection reports whether request has RouteHLSIngest and a file name such as init.mp4.
func MayBeInitializationSection(request *http.Request) bool {
	return path.Ext(request.PathValue("file")) == ".mp4"
}
