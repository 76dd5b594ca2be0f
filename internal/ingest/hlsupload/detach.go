package hlsupload

import (
	"context"
	"net/http"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

// detachableResponse lets the work of a request continue after its response. One goroutine at a time uses it.
type detachableResponse struct {
	http.ResponseWriter
	request *http.Request
	// finished is closed once nothing uses the connection.
	finished   chan struct{}
	isDetached bool
	isHeld     atomic.Bool
	// upload is the memory of the request's body, or nil until that is read. body is set if it was read before the key was verified.
	upload *requestbody.Upload
	body   []byte
	// keyWaitTime is how long the request has waited for its key before its body was read, in whole seconds.
	keyWaitTime time.Duration
}

// Unwrap serves http.ResponseController.
func (r *detachableResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// IsHeld serves requestbody.IsHeld.
func (r *detachableResponse) IsHeld() bool { return r.isHeld.Load() }

func (r *detachableResponse) releaseBody() {
	if r.upload != nil {
		r.upload.Close()
	}
}

// getDeadline returns the time by which the request, whose body has arrived at receivedAt, must be answered or held. A directory
// node sends an unanswered file to another server too, where it would overtake the files that are held here.
func (r *detachableResponse) getDeadline(receivedAt time.Time) time.Time {
	if r.isDetached {
		return receivedAt.Add(saveTimeout)
	}
	return receivedAt.Add(saveTimeout - r.keyWaitTime)
}

// detach ends the response. Later writes are discarded, and the body of the request must not be read.
func (r *detachableResponse) detach() {
	if !r.isDetached {
		r.ResponseWriter, r.isDetached = discardingWriter(make(http.Header)), true
		close(r.finished)
	}
}

type discardingWriter http.Header

func (w discardingWriter) Header() http.Header          { return http.Header(w) }
func (discardingWriter) Write(body []byte) (int, error) { return len(body), nil }
func (discardingWriter) WriteHeader(int)                {}

// serveDetachably returns once serve has returned or has detached its response.
func (s *Service) serveDetachably(writer http.ResponseWriter, request *http.Request, serve func(*detachableResponse)) {
	response := &detachableResponse{ResponseWriter: writer, request: request, finished: make(chan struct{})}
	s.runningCount.Add(1)
	go func() {
		defer s.runningCount.Add(-1)
		defer response.detach()
		defer func() {
			if cause := recover(); cause != nil { // As net/http does for its own goroutine.
				s.options.Logger.Error("HLS ingest has panicked", "cause", cause, "stack", string(debug.Stack()))
				response.WriteHeader(http.StatusInternalServerError)
			}
		}()
		serve(response)
	}()
	<-response.finished
}

// WaitForFiles returns once the process has no file that it is still saving, or when ctx ends.
func (s *Service) WaitForFiles(ctx context.Context) {
	for s.runningCount.Load() > 0 && timing.SleepFor(ctx, predecessorPollInterval) {
	}
}

// holdRequest answers 503 for a file whose attempts continue. Its outcome is unknown, as after any 503.
func (s *Service) holdRequest(response *detachableResponse, cause string) {
	problem := api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
		"the file is not saved yet: %s; the server tries again for up to %v", cause, maxHoldTime)
	s.getOptions().Uploads.RecordRejection(response.request, problem)
	api.WriteError(response, problem)
	response.isHeld.Store(true)
	response.detach()
}

// mustAnswerEarly reports whether f may be a variant's first file, and ffmpeg withholds its playlist until the response, as it
// does with -http_persistent. The other variants then follow only after that response too.
func (r *run) mustAnswerEarly(request *http.Request, f *file) (mustAnswer bool) {
	if !api.IsFromFFmpeg(request.Header) || strings.HasPrefix(f.pattern, "index%d") || (!f.isFirst && f.index%10 != 0) {
		return false
	}
	r.readState(func() { mustAnswer = len(r.lastSaved) == 0 && r.record.Variant.FilePattern == "" })
	if !mustAnswer {
		return false
	}
	listed, err := r.waitForListing(f.name, f.receivedAt)
	return err == nil && listed.playlist == ""
}

// answerEarly sends 202, which is no acknowledgement, and waits for the playlist of f.
func (r *run) answerEarly(response *detachableResponse, f *file) {
	response.WriteHeader(http.StatusAccepted)
	response.detach()
	r.waitUntil(time.Now().Add(reorderTimeout), func() bool { return r.findListing(f.name).playlist != "" })
	f.receivedAt = time.Now()
}
