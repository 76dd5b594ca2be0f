// Package admin reports the state of the whole cluster, and drains and removes its nodes. It
// sends nothing between nodes unless an operator asks.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/host"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// Protocol is the peer protocol of the internal routes. They carry JSON over HTTP.
const Protocol = "admin"

// Paths of the internal routes.
const (
	pathNode    = "/node"
	pathRegion  = "/region"
	pathDrain   = "/drain"
	pathUploads = "/uploads"
	pathStreams = "/streams"
)

// queryVersion limits a request of pathDrain to one process of the server.
const queryVersion = "version"

// Node is the condition of a server or a directory node.
type Node interface {
	GetState() api.NodeState
	ListWarnings() []string
	ListSentRates() api.SentRates
}

// Server is the part of a server that its internal routes expose.
type Server interface {
	Node
	// StartDrainIfReplaceable returns metadata.ErrTooFewServers unless minOtherCount other servers are in
	// service. It does not wait for the drain, and may be called repeatedly.
	StartDrainIfReplaceable(ctx context.Context, minOtherCount int) error
	CountReplicas() int
	GetStartTime() time.Time
}

// NewServerHandler returns the internal routes of the server self.
func NewServerHandler(self cluster.Member, server Server, uploads *health.Tracker, metrics prometheus.Gatherer) http.Handler {
	getStatus := func(*http.Request) (api.ServerStatus, error) {
		status := api.ServerStatus{ID: string(self.ID), State: server.GetState(), CapacityBps: self.CapacityBps, ReplicaCount: server.CountReplicas()}
		status.FailureDomain, status.StartedAt = self.GetFailureDomain(), server.GetStartTime()
		status.Warnings, status.SentBps = server.ListWarnings(), server.ListSentRates()
		return status, readServerMetrics(metrics, &status)
	}
	mux := http.NewServeMux()
	mux.Handle("GET "+pathNode, api.NewJSONHandler(getStatus))
	mux.Handle("GET "+pathUploads, newUploadsHandler(uploads))
	mux.Handle("POST "+pathDrain, api.NewJSONHandler(func(request *http.Request) (api.ServerStatus, error) {
		if err := (api.Command{IfVersion: request.URL.Query().Get(queryVersion)}).CheckVersion(metadata.FormatMemberVersion(self)); err != nil {
			return api.ServerStatus{}, err
		}
		ctx, cancel := context.WithTimeout(request.Context(), commandTimeout-time.Second) // Its answer must reach the caller.
		defer cancel()
		if err := server.StartDrainIfReplaceable(ctx, holderCount); errors.Is(err, metadata.ErrTooFewServers) {
			return api.ServerStatus{}, newDrainRefusal(self.ID)
		} else if err != nil {
			return api.ServerStatus{}, err
		}
		return getStatus(request)
	}))
	return mux
}

// readServerMetrics fills status from the server's metrics, so that the dashboard and Prometheus
// cannot disagree.
func readServerMetrics(metrics prometheus.Gatherer, status *api.ServerStatus) error {
	families, err := metrics.Gather()
	if err != nil {
		return fmt.Errorf("gather metrics: %w", err)
	}
	for _, family := range families {
		for _, series := range family.Metric {
			gauge, counter := series.GetGauge().GetValue(), uint64(series.GetCounter().GetValue())
			switch family.GetName() {
			case "bitlark_node_initial_window_packets":
				status.InitialWindow = int(gauge)
				if err := host.CheckInitialWindow(status.InitialWindow); err != nil {
					status.Warnings = append(status.Warnings, err.Error())
				}
			case "bitlark_delivery_audience":
				status.ViewerCount = int(gauge)
			case "bitlark_delivery_reserved_bps", "bitlark_delivery_copy_bps":
				status.ReservedBps += int64(gauge)
			case "bitlark_ingest_owned_streams", "bitlark_ingest_backed_up_streams":
				status.HeldStreamCount += int(gauge)
			case "bitlark_ingest_unrepaired_segments":
				status.UnrepairedCount = int(gauge)
			case "bitlark_delivery_refusals_total":
				status.RefusalTotal += counter
			case "bitlark_delivery_gaps_total":
				status.GapTotal = counter
			case "bitlark_delivery_segment_age_seconds":
				status.LagSecondsTotal, status.DeliveryTotal = series.Histogram.GetSampleSum(), series.Histogram.GetSampleCount()
			case "bitlark_ingest_epochs_total":
				if ownership.Reason(series.Label[0].GetValue()).IsFailure() {
					status.FailoverTotal += counter
				}
			}
		}
	}
	return nil
}

// callNode sends a request to an internal route of node id.
func callNode[Result any](ctx context.Context, transport http.RoundTripper, method string, id cluster.NodeID, path string) (Result, error) {
	return callNodeWithBody[Result](ctx, transport, method, id, path, nil)
}

func callNodeWithBody[Result any](ctx context.Context, transport http.RoundTripper, method string, id cluster.NodeID, path string, body io.Reader) (result Result, err error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+string(id)+path, body)
	if err != nil {
		return result, err
	}
	response, err := transport.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		deferred, isDeferred := any(&result).(interface{ readBody(io.Reader) error })
		switch problem := new(api.Problem); {
		case response.StatusCode == http.StatusOK && isDeferred:
			err = deferred.readBody(response.Body)
		case response.StatusCode == http.StatusOK:
			err = json.NewDecoder(response.Body).Decode(&result)
		case json.NewDecoder(response.Body).Decode(problem) == nil && problem.Type == api.ProblemNodeInUse:
			return result, problem
		default:
			err = errors.New(strings.TrimSpace(response.Status + " " + problem.Detail))
		}
	}
	if err != nil {
		return result, fmt.Errorf("node %q does not answer: %w", id, err)
	}
	return result, nil
}
