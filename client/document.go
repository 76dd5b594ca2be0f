package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// documentCaller calls JSON endpoints. Each call tries every node once, in order, until one gives
// a final response.
type documentCaller struct {
	baseURLs  []string
	transport http.RoundTripper
	token     string
	timeout   time.Duration // Of one call at one node.
}

func (c documentCaller) callEndpoint(ctx context.Context, method, path string, result any) error {
	return c.sendDocument(ctx, method, path, nil, result)
}

// sendDocument sends the JSON body, unless it is nil. With a nil result it ignores the response's body.
func (c documentCaller) sendDocument(ctx context.Context, method, path string, body []byte, result any) error {
	var failures []error
	commandID := rand.Text()
	for baseURL := range listNodeURLs(ctx, c.transport, c.baseURLs) {
		target := joinURL(baseURL, path)
		err := c.callNode(ctx, method, target, commandID, body, result)
		if err == nil {
			return nil
		}
		err = fmt.Errorf("%s %s: %w", method, target, err)
		if !isTransient(err) || ctx.Err() != nil {
			return err
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// callNode makes a change depend on the version that the node has just reported. A copy of the request that
// a proxy or a paused node delivers after a later change then has no effect.
func (c documentCaller) callNode(ctx context.Context, method, target, commandID string, body []byte, result any) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	for command := (api.Command{ID: commandID, IfVersion: api.UnknownVersion}); ; {
		err := c.exchangeRequest(ctx, method, target, command, body, result)
		problem, isProblem := errors.AsType[*Problem](err)
		if !isProblem || problem.Type != api.ProblemVersionConflict || problem.Version == "" {
			return err
		}
		command.IfVersion = problem.Version
	}
}

func (c documentCaller) exchangeRequest(ctx context.Context, method, target string, command api.Command, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if method != http.MethodGet {
		request.Header.Set(api.HeaderCommand, command.ID)
		request.Header.Set(api.HeaderIfVersion, command.IfVersion)
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return readProblem(response)
	}
	if result == nil {
		discardBody(response)
		return nil
	}
	return decodeDocument(response, result)
}
