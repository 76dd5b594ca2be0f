package api

import (
	"context"
	"net/http"
)

// Request headers of the admin calls that change something. Both are optional, except after RequireVersion.
const (
	// HeaderCommand has a random ID that all attempts of one call share.
	HeaderCommand = "Bitlark-Command"
	// HeaderIfVersion has the version that the stream or node must have.
	HeaderIfVersion = "Bitlark-If-Version"
)

// UnknownVersion matches no stream or node. The resulting problem names the current version.
const UnknownVersion = "unknown"

// Command makes an admin call harmless when a copy of its request arrives late or twice.
type Command struct {
	ID, IfVersion string
	// ConfirmVersion, unless nil, decides whether a call without IfVersion may apply to a version that was just read.
	ConfirmVersion func(version string) error
}

type commandContextKey struct{}

// AttachCommand returns a copy of request whose context has the Command of its headers.
func AttachCommand(request *http.Request) *http.Request {
	command := GetCommand(request.Context())
	command.ID, command.IfVersion = request.Header.Get(HeaderCommand), request.Header.Get(HeaderIfVersion)
	return request.WithContext(WithCommand(request.Context(), command))
}

// WithCommand returns a context for which GetCommand returns command.
func WithCommand(ctx context.Context, command Command) context.Context {
	return context.WithValue(ctx, commandContextKey{}, command)
}

// GetCommand returns the zero Command if ctx has none.
func GetCommand(ctx context.Context) Command {
	command, _ := ctx.Value(commandContextKey{}).(Command)
	return command
}

// RequireVersion returns a context whose Command fails CheckVersion with 428 unless it has IfVersion.
func RequireVersion(ctx context.Context) context.Context {
	command := GetCommand(ctx)
	command.ConfirmVersion = func(version string) error {
		problem := NewProblem(http.StatusPreconditionRequired, ProblemVersionRequired,
			"this call lifts a restriction, so it needs a version; repeat it with the header %s: %s", HeaderIfVersion, version)
		problem.Version = version
		return problem
	}
	return WithCommand(ctx, command)
}

// CheckVersion returns a *Problem if c requires another version than current, and any error of ConfirmVersion.
func (c Command) CheckVersion(current string) error {
	if c.IfVersion == "" && c.ConfirmVersion != nil {
		return c.ConfirmVersion(current)
	}
	if c.IfVersion == "" || c.IfVersion == current {
		return nil
	}
	problem := NewProblem(http.StatusConflict, ProblemVersionConflict, "%s is %.80q, but the version is %q", HeaderIfVersion, c.IfVersion, current)
	problem.Version = current
	return problem
}
