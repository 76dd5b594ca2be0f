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

// documentCaller calls JSON endpoints.
type documentCaller struct {
	*nodeList
	token   string
	timeout time.Duration // Of one call at one node.
}

func (c documentCaller) callEndpoint(ctx context.Context, method, path string, result any) error {
	return c.sendDocument(ctx, method, path, nil, result)
}

// sendDocument sends the JSON body, unless it is nil. With a nil result it ignores the response's body.
func (c documentCaller) sendDocument(ctx context.Context, method, path string, body []byte, result any) error {
	commandID := rand.Text()
	return c.callNodes(ctx, func(baseURL string) error {
		return c.callNode(ctx, method, joinURL(baseURL, path), commandID, body, result)
	})
}

// raceDocument gets path by raceNodes.
func raceDocument[T any](ctx context.Context, c documentCaller, path string, hedgeDelay time.Duration) (T, error) {
	return raceNodes(ctx, c.nodeList, hedgeDelay, func(ctx context.Context, baseURL string) (result T, err error) {
		err = c.callNode(ctx, http.MethodGet, joinURL(baseURL, path), "", nil, &result)
		return result, err
	})
}

// callNode makes a change depend on the version that the node has just reported. A copy of the request that
// a proxy or a paused node delivers after a later change then has no effect.
func (c documentCaller) callNode(ctx context.Context, method, target, commandID string, body []byte, result any) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	for command := (api.Command{ID: commandID, IfVersion: api.UnknownVersion}); ; {
		err := c.exchangeRequest(ctx, method, target, command, body, result)
		if err == nil {
			return nil
		}
		problem, isProblem := errors.AsType[*Problem](err)
		if !isProblem || problem.Type != api.ProblemVersionConflict || problem.Version == "" {
			return fmt.Errorf("%s %s: %w", method, target, err)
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
