package client

import (
	"context"
	"net/http"
	"net/url"

	"bitlark.example/bitlark/internal/api"
)

type (
	// ClusterStatus describes all nodes and the streams with the most viewers.
	ClusterStatus = api.ClusterStatus
	// ServerStatus describes the state and load of one server.
	ServerStatus = api.ServerStatus
)

// GetClusterStatus returns the state of all regions.
func (a *Admin) GetClusterStatus(ctx context.Context) (status ClusterStatus, err error) {
	err = a.callEndpoint(ctx, http.MethodGet, "/v1/admin/status", &status)
	return status, err
}

// GetServerStatus returns the state of the server id.
func (a *Admin) GetServerStatus(ctx context.Context, id string) (status ServerStatus, err error) {
	err = a.callEndpoint(ctx, http.MethodGet, "/v1/admin/servers/"+url.PathEscape(id), &status)
	return status, err
}

// DrainServer makes the server id hand its viewers, streams and window to other servers. It does
// not wait: the drain has finished when GetServerStatus returns the state "drained".
func (a *Admin) DrainServer(ctx context.Context, id string) (status ServerStatus, err error) {
	err = a.callEndpoint(ctx, http.MethodPost, "/v1/admin/servers/"+url.PathEscape(id)+"/drain", &status)
	return status, err
}

// RemoveNode removes the stopped server or directory node id from the cluster.
func (a *Admin) RemoveNode(ctx context.Context, id string) error {
	return a.callEndpoint(ctx, http.MethodDelete, "/v1/admin/nodes/"+url.PathEscape(id), &struct{}{})
}
