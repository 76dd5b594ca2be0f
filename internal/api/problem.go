package api

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// ProblemType identifies the cause of an error response.
type ProblemType string

// Problem types.
const (
	ProblemInvalidRequest  ProblemType = "urn:bitlark:invalid-request"
	ProblemUnauthorized    ProblemType = "urn:bitlark:unauthorized"
	ProblemNotFound        ProblemType = "urn:bitlark:not-found"
	ProblemStreamOffline   ProblemType = "urn:bitlark:stream-offline"
	ProblemSegmentNotSaved ProblemType = "urn:bitlark:segment-not-saved"
	ProblemSegmentExpired  ProblemType = "urn:bitlark:segment-expired"
	ProblemContentConflict ProblemType = "urn:bitlark:content-conflict"
	ProblemIndexPassed     ProblemType = "urn:bitlark:index-passed"
	ProblemBroadcastEnded  ProblemType = "urn:bitlark:broadcast-ended"
	ProblemStreamBusy      ProblemType = "urn:bitlark:stream-busy"
	ProblemNodeInUse       ProblemType = "urn:bitlark:node-in-use"
	ProblemTooLarge        ProblemType = "urn:bitlark:too-large"
	ProblemRateExceeded    ProblemType = "urn:bitlark:rate-exceeded"
	ProblemNoCapacity      ProblemType = "urn:bitlark:no-capacity"
	ProblemStaleReplica    ProblemType = "urn:bitlark:stale-replica"
	ProblemSlowLink        ProblemType = "urn:bitlark:slow-link"
	ProblemUnavailable     ProblemType = "urn:bitlark:unavailable"
	// ProblemVersionConflict is the 409 of an admin call whose HeaderIfVersion is not the current version.
	ProblemVersionConflict ProblemType = "urn:bitlark:version-conflict"
	// ProblemVersionRequired is the 428 of an admin call that lifts a restriction and lacks HeaderIfVersion.
	ProblemVersionRequired ProblemType = "urn:bitlark:version-required"
	// ProblemBroadcastInterrupted is the 503 of an upload that may be saved in a broadcast that has ended.
	ProblemBroadcastInterrupted ProblemType = "urn:bitlark:broadcast-interrupted"
	// ProblemBroadcastReplaced is the 409 of RouteOpenBroadcast for an ended broadcast that another one has followed.
	ProblemBroadcastReplaced ProblemType = "urn:bitlark:broadcast-replaced"
)

// Problem is an RFC 9457 error response.
type Problem struct {
	Type   ProblemType `json:"type"`
	Title  string      `json:"title"`
	Status int         `json:"status"`
	Detail string      `json:"detail"`
	// Version is the current version in a ProblemVersionConflict or ProblemVersionRequired.
	Version string `json:"version,omitempty"`
	// IsGeneral is true in a 503 whose cause other servers probably share. A viewer should ask the same server again.
	IsGeneral bool `json:"general,omitempty"`
	// RetryAfter is sent as the Retry-After header, rounded up to whole seconds.
	RetryAfter time.Duration `json:"-"`
}

// NewProblem returns a Problem whose Detail is formatted as by fmt.Sprintf.
func NewProblem(status int, problemType ProblemType, format string, arguments ...any) *Problem {
	return &Problem{
		Type:   problemType,
		Title:  http.StatusText(status),
		Status: status,
		Detail: fmt.Sprintf(format, arguments...),
	}
}

// NewInvalidRequest returns a 400 Problem.
func NewInvalidRequest(format string, arguments ...any) *Problem {
	return NewProblem(http.StatusBadRequest, ProblemInvalidRequest, format, arguments...)
}

// NewInvalidKeyProblem returns the 401 Problem of an upload.
func NewInvalidKeyProblem(stream string) *Problem {
	return NewProblem(http.StatusUnauthorized, ProblemUnauthorized, "the key of stream %q is missing or invalid", stream)
}

// NewTooLargeProblem returns the 413 Problem of an upload.
func NewTooLargeProblem(maxBytes int) *Problem {
	return NewProblem(http.StatusRequestEntityTooLarge, ProblemTooLarge, "the body exceeds the limit of %d bytes", maxBytes)
}

// NewOfflineProblem returns the 404 Problem of a stream without a live broadcast.
func NewOfflineProblem(stream string) *Problem {
	return NewProblem(http.StatusNotFound, ProblemStreamOffline, "stream %q is offline or unknown", stream)
}

// WithRetryAfter sets p.RetryAfter and returns p.
func (p *Problem) WithRetryAfter(delay time.Duration) *Problem {
	p.RetryAfter = delay
	return p
}

func (p *Problem) Error() string {
	return fmt.Sprintf("%d %s: %s", p.Status, p.Title, p.Detail)
}

// WriteError sends err as a problem response. An err that wraps no *Problem means that the
// outcome is unknown, and is sent as 503. Every 503 carries Retry-After.
func WriteError(writer http.ResponseWriter, err error) {
	problem, isProblem := errors.AsType[*Problem](err)
	if !isProblem {
		problem = NewProblem(http.StatusServiceUnavailable, ProblemUnavailable, "%v", err)
	}
	header := writer.Header()
	if problem.RetryAfter > 0 || problem.Status == http.StatusServiceUnavailable {
		seconds := max((problem.RetryAfter+time.Second-1)/time.Second, 1)
		header.Set("Retry-After", strconv.FormatInt(int64(seconds), 10))
	}
	if problem.Status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(writer, "application/problem+json", problem.Status, problem)
}
