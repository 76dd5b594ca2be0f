package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// adminTimeout bounds one admin request at one directory node.
const adminTimeout = 10 * time.Second

// AdminOptions configures an Admin.
type AdminOptions struct {
	// DirectoryURLs are base URLs in order of preference.
	DirectoryURLs []string
	Token         string
	// Transport defaults to http.DefaultTransport.
	Transport http.RoundTripper
}

// Admin calls the admin API. Each call tries every directory node once, in order, until one
// gives a final response. It is safe for concurrent use.
type Admin struct {
	options AdminOptions
}

type (
	// StreamStatus describes where a stream is saved and served.
	StreamStatus = api.StreamStatus
	// ReplicaStatus describes one replica of a stream.
	ReplicaStatus = api.ReplicaStatus
)

// NewAdmin validates options.
func NewAdmin(options AdminOptions) (*Admin, error) {
	if err := validateBaseURLs(options.DirectoryURLs); err != nil {
		return nil, err
	}
	options.Transport = selectTransport(options.Transport)
	return &Admin{options: options}, nil
}

// RotateKey returns a new key for stream and revokes the earlier one.
func (a *Admin) RotateKey(ctx context.Context, stream string) (string, error) {
	var result api.KeyResult
	err := a.callStreamEndpoint(ctx, http.MethodPost, stream, "/key", &result)
	return result.Key, err
}

// GetStream returns the owner, backup and replicas of stream in all regions.
func (a *Admin) GetStream(ctx context.Context, stream string) (StreamStatus, error) {
	var status StreamStatus
	err := a.callStreamEndpoint(ctx, http.MethodGet, stream, "", &status)
	return status, err
}

func (a *Admin) callStreamEndpoint(ctx context.Context, method, stream, pathSuffix string, result any) error {
	stream, err := api.ParseStreamName(stream)
	if err != nil {
		return err
	}
	return a.callEndpoint(ctx, method, "/v1/admin/streams/"+stream+pathSuffix, result)
}

func (a *Admin) callEndpoint(ctx context.Context, method, path string, result any) error {
	var failures []error
	for _, baseURL := range a.options.DirectoryURLs {
		target := joinURL(baseURL, path)
		err := a.exchangeRequest(ctx, method, target, result)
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

func (a *Admin) exchangeRequest(ctx context.Context, method, target string, result any) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, target, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+a.options.Token)
	response, err := a.options.Transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return readProblem(response)
	}
	return decodeDocument(response, result)
}
