package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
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
	// Transport defaults to a clone of http.DefaultTransport that tries each address of a host name.
	Transport http.RoundTripper
}

// Admin calls the admin API. Each call tries every directory node once, from the one that has answered last, until one
// gives a final response. A call takes effect at most once, and never after a later call that changed
// the same stream or node. It is safe for concurrent use.
type Admin struct {
	documentCaller
}

type (
	// StreamStatus describes where a stream is saved and served.
	StreamStatus = api.StreamStatus
	// ReplicaStatus describes one replica of a stream.
	ReplicaStatus = api.ReplicaStatus
	// RegionPlan describes how one region treats a stream.
	RegionPlan = api.RegionPlan
	// StreamSummary describes the audience and the recent uploads of a stream.
	StreamSummary = api.StreamSummary
)

// NewAdmin validates options.
func NewAdmin(options AdminOptions) (*Admin, error) {
	if err := validateBaseURLs(options.DirectoryURLs); err != nil {
		return nil, err
	}
	return &Admin{documentCaller{
		nodeList: &nodeList{baseURLs: options.DirectoryURLs, transport: selectTransport(options.Transport)}, token: options.Token, timeout: adminTimeout,
	}}, nil
}

// RotateKey returns a new key for stream and revokes the earlier one.
func (a *Admin) RotateKey(ctx context.Context, stream string) (string, error) {
	var result api.KeyResult
	err := a.callStreamEndpoint(ctx, http.MethodPost, stream, "/key", nil, &result)
	return result.Key, err
}

// GetStream returns the owner, backup and replicas of stream in all regions.
func (a *Admin) GetStream(ctx context.Context, stream string) (StreamStatus, error) {
	var status StreamStatus
	err := a.callStreamEndpoint(ctx, http.MethodGet, stream, "", nil, &status)
	return status, err
}

// ListStreams returns every live stream, ascending by name. It sends one request for each 1,000.
// If the directory node cannot reach etcd, the result has the last known streams, each with Unconfirmed set.
// An empty list cannot carry that mark, so the next node is then tried, and the last one's is an error.
func (a *Admin) ListStreams(ctx context.Context) ([]StreamSummary, error) {
	streams, isUnconfirmed := []StreamSummary{}, false
	for after := ""; ; {
		var page api.StreamPage
		path := "/v1/admin/streams?" + url.Values{api.QueryAfter: {after}}.Encode()
		if err := a.callNodes(ctx, func(baseURL string) error {
			page = api.StreamPage{}
			err := a.callNode(ctx, http.MethodGet, joinURL(baseURL, path), "", nil, &page)
			if err == nil && page.Unconfirmed && len(streams)+len(page.Streams) == 0 {
				return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
					"directory node %s knows no live stream, and cannot reach etcd to confirm that", baseURL)
			}
			return err
		}); err != nil {
			return nil, err
		}
		isUnconfirmed = isUnconfirmed || page.Unconfirmed
		if streams, after = append(streams, page.Streams...), page.Next; after == "" {
			break
		}
	}
	for index := range streams {
		streams[index].Unconfirmed = isUnconfirmed
	}
	return streams, nil
}

// GetStreamHealth describes stream, which need not be live.
func (a *Admin) GetStreamHealth(ctx context.Context, stream string) (summary StreamSummary, err error) {
	err = a.callStreamEndpoint(ctx, http.MethodGet, stream, "/health", nil, &summary)
	return summary, err
}

// AnnounceRaid sends the audience of stream to target between delay and delay+spread, and replaces an earlier raid of
// stream. Both streams must be live.
func (a *Admin) AnnounceRaid(ctx context.Context, stream, target string, delay, spread time.Duration) error {
	body, _ := json.Marshal(api.RaidRequest{To: target, DelaySeconds: delay.Seconds(), SpreadSeconds: spread.Seconds()}) // No string or duration fails.
	return a.callStreamEndpoint(ctx, http.MethodPost, stream, "/raid", body, nil)
}

// CancelRaid cancels the raid of stream, if it has one. Viewers that have switched stay at the target.
func (a *Admin) CancelRaid(ctx context.Context, stream string) error {
	return a.callStreamEndpoint(ctx, http.MethodDelete, stream, "/raid", nil, nil)
}

// TakeDownStream revokes the key of stream, ends its broadcast and deletes its window.
func (a *Admin) TakeDownStream(ctx context.Context, stream string) error {
	return a.callStreamEndpoint(ctx, http.MethodDelete, stream, "", nil, nil)
}

func (a *Admin) callStreamEndpoint(ctx context.Context, method, stream, pathSuffix string, body []byte, result any) error {
	stream, err := api.ParseStreamName(stream)
	if err != nil {
		return err
	}
	return a.sendDocument(ctx, method, "/v1/admin/streams/"+stream+pathSuffix, body, result)
}
