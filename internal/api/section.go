package api

import (
	"net/http"
	"path"
	"time"
)

// InitializationSectionTimeout bounds the body of an initialization section, and separately its wait
// for the cluster. ffmpeg sends it only once, in a request that is open until the first segment is complete.
const InitializationSectionTimeout = 2 * time.Minute

// MayBeInitializationSection reports whether request has RouteHLSIngest and a file name such as init.mp4.
func MayBeInitializationSection(request *http.Request) bool {
	return path.Ext(request.PathValue("file")) == ".mp4"
}
