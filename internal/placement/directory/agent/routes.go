package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// A server that gives up all of its viewers has at most maxConcurrentBatches calls in flight.
	maxConcurrentBatches = 4
	maxBatchSize         = 512
)

// routeCall is one call of RouteViewer.
type routeCall struct {
	request  *directorypb.RouteRequest
	canceled <-chan struct{}
	done     chan struct{} // Closed when response or err is set.
	response *directorypb.RouteResponse
	err      error
}

// RouteViewer returns the node to which a viewer should be redirected. For a refusal the target's
// ID is "" and retryAfter is the hint. A displaced viewer's refusal returns once other nodes have
// the admission hold of its region. If the target is request.EntryServer, this server hosts the stream,
// whose replica has started unless the stream is not live. The error
// wraps placement.ErrStreamOffline or placement.ErrStreamUnconfirmed for a refusal with that cause. Concurrent calls share one message. It needs Run.
func (a *Agent) RouteViewer(ctx context.Context, request placement.RouteRequest) (target cluster.Member, retryAfter time.Duration, err error) {
	if request.EntryServer == "" {
		notify.SendSignal(a.routed)
	}
	call := &routeCall{canceled: ctx.Done(), done: make(chan struct{}), request: &directorypb.RouteRequest{
		Stream:         request.Stream,
		Region:         cmp.Or(request.Region, a.options.Self.Region),
		Kind:           uint32(request.Kind),
		ViewerId:       request.ViewerID,
		ExcludedServer: string(request.ExcludedServer),
		Refused:        request.IsRefused,
		EntryServer:    string(request.EntryServer),
		CanMove:        request.CanMove,
		Player:         request.IsPlayer,
		Returning:      request.IsReturning,
		QueriedBps:     request.QueriedBps,
	}}
	select {
	case a.routeCalls <- call: // This does not lock the channel of ctx.
	default:
		select {
		case a.routeCalls <- call:
		case <-ctx.Done():
		}
	}
	select {
	case <-call.done:
		err = call.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return cluster.Member{}, 0, fmt.Errorf("route a viewer of stream %q: %w", request.Stream, err)
	}
	if call.response.StreamUnknown || call.response.StreamEnded && !request.AcceptsEnded {
		return cluster.Member{}, 0, fmt.Errorf("route a viewer of stream %q: %w", request.Stream, placement.ErrStreamOffline)
	}
	if delay := time.Duration(call.response.RefusalDelayNanoseconds); delay > 0 {
		timing.SleepFor(ctx, delay)
	}
	if response := call.response; response.StreamUnconfirmed {
		return cluster.Member{}, time.Duration(response.RetryNanoseconds), fmt.Errorf("route a viewer of stream %q: %w", request.Stream, placement.ErrStreamUnconfirmed)
	}
	target, _ = a.options.Metadata.GetRoster().GetMember(cluster.NodeID(call.response.Target))
	return target, time.Duration(call.response.RetryNanoseconds), nil
}

// ConfirmOffline reports whether etcd confirms the cause of a placement.ErrStreamUnconfirmed for request. It delays no other viewer.
func (a *Agent) ConfirmOffline(ctx context.Context, request placement.RouteRequest) bool {
	response, err := a.askForLocation(ctx, request.Stream, false)
	return err == nil && (response.Location == nil || response.EndConfirmed && !request.AcceptsEnded)
}

// sendRouteBatches sends all waiting calls at once, and never waits for more, until ctx ends.
func (r *reporter) sendRouteBatches(ctx context.Context) {
	for {
		var calls []*routeCall
		select {
		case call := <-r.routeCalls:
			calls = append(calls, call)
		case <-ctx.Done():
			return
		}
		for hasMore := true; hasMore && len(calls) < maxBatchSize; {
			select {
			case call := <-r.routeCalls:
				calls = append(calls, call)
			default:
				hasMore = false
			}
		}
		isCanceled := func(call *routeCall) bool { return notify.IsClosed(call.canceled) }
		for calls = slices.DeleteFunc(calls, isCanceled); len(calls) > 0; {
			calls = slices.DeleteFunc(r.sendRouteBatch(ctx, calls), isCanceled)
		}
	}
}

// sendRouteBatch completes one or more of calls, and returns the others.
func (r *reporter) sendRouteBatch(ctx context.Context, calls []*routeCall) []*routeCall {
	request := proto.CloneOf(calls[0].request)
	for _, call := range calls[1:] {
		request.Batch = append(request.Batch, call.request)
	}
	response, err := callDirectory(ctx, r.Agent, false, func(ctx context.Context, client directorypb.DirectoryClient) (*directorypb.RouteResponse, error) {
		return client.RouteViewer(ctx, request)
	})
	responses := append([]*directorypb.RouteResponse{response}, response.GetBatch()...)
	for index, call := range calls {
		if call.err = err; err == nil {
			if index == len(responses) {
				return calls[index:]
			}
			call.response = responses[index]
			for _, command := range call.response.Commands {
				r.executeCommand(command)
			}
		}
		close(call.done)
	}
	return nil
}
