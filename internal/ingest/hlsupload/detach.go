package hlsupload

import (
	"net/http"
	"strings"
	"time"
)

// mustAnswerEarly reports whether f may be a variant's first file, and ffmpeg withholds its playlist until the response, as it
// does with -http_persistent. The other variants then follow only after that response too.
func (r *run) mustAnswerEarly(request *http.Request, f *file) (mustAnswer bool) {
	if !strings.HasPrefix(request.UserAgent(), "Lavf") || strings.HasPrefix(f.pattern, "index%d") || (!f.isFirst && f.index%10 != 0) {
		return false
	}
	r.readState(func() { mustAnswer = len(r.lastSaved) == 0 && r.record.Variant.FilePattern == "" })
	if !mustAnswer {
		return false
	}
	listed, err := r.waitForListing(f.name, f.receivedAt)
	return err == nil && listed.playlist == ""
}

// saveDetached saves f once its playlist has arrived.
func (r *run) saveDetached(request *http.Request, f *file, own *ticket) {
	r.waitUntil(time.Now().Add(reorderTimeout), func() bool { return r.findListing(f.name).playlist != "" })
	f.receivedAt = time.Now()
	if _, err := r.saveFile(request.Context(), f, own); err != nil {
		r.service.recordRejection(request, err)
		r.service.options.Logger.Warn("HLS ingest rejected a file", "stream", r.stream, "error", err)
	}
}
