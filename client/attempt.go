package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
)

// attempt is one live request and the redirects that follow it. One goroutine runs it.
type attempt struct {
	id     retry.AttemptID
	ctx    context.Context
	cancel context.CancelFunc
	target *url.URL
	isPoll bool // target is the Link of the last response, so a connection is open.
	header http.Header
	body   bodyReader
}

// newAttempt requires v.mu.
func (v *Viewer) newAttempt(step retry.Step[origin]) *attempt {
	started := &attempt{
		id: step.Attempt, target: v.slotURL, isPoll: step.IsPoll,
		header: http.Header{api.HeaderTransfer: {api.FormatTransferReport(v.lastTransfer)}},
	}
	started.ctx, started.cancel = context.WithCancel(v.round.ctx)
	if !step.IsPoll {
		started.target = v.buildLiveURL(step.Node, &v.options)
	}
	return started
}

// traceHandshakes returns a context whose connections are reported to the policy.
func (v *Viewer) traceHandshakes(traced *attempt) context.Context {
	id := traced.id
	return httptrace.WithClientTrace(traced.ctx, &httptrace.ClientTrace{
		GetConn: func(string) { v.recordEvent(func(now time.Duration) { v.policy.RecordDial(now, id) }) },
		ConnectDone: func(_, _ string, _ error) {
			v.recordEvent(func(now time.Duration) { v.policy.RecordConnect(now, id) })
		},
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			v.recordEvent(func(now time.Duration) { v.policy.RecordHandshake(now, id, err == nil) })
		},
		GotConn: func(httptrace.GotConnInfo) {
			v.recordEvent(func(now time.Duration) { v.policy.RecordHandshake(now, id, false) })
		},
	})
}

// runAttempt returns the failure or refusal that the Viewer retries, if any.
func (v *Viewer) runAttempt(current *attempt) (retryCause error) {
	for {
		location, err := v.exchangeRequest(current)
		if err == nil && location == nil {
			return nil
		}
		v.recordEvent(func(now time.Duration) {
			switch {
			case current.ctx.Err() != nil: // The node has not failed.
			case err != nil:
				retryCause = v.handleFailure(now, current, v.wrapError(current.target.Host, err))
			default:
				v.policy.RecordRedirect(now, current.id, getOrigin(location))
				if !v.policy.IsInFlight(current.id) {
					retryCause = v.wrapError(current.target.Host, fmt.Errorf("redirect to %s repeats an earlier request", location.Host))
				} else if location.Query().Has(api.QueryToken) {
					v.slotURL = location // A planned move issues a token for the slot that it reserved.
				}
			}
		})
		if err != nil || current.ctx.Err() != nil {
			return retryCause
		}
		current.target, current.isPoll = location, false
	}
}

// exchangeRequest sends current.target. It returns the location of a redirect.
func (v *Viewer) exchangeRequest(current *attempt) (*url.URL, error) {
	ctx := current.ctx
	if !current.isPoll {
		ctx = v.traceHandshakes(current)
	}
	response, err := v.options.Transport.RoundTrip(newRequest(ctx, http.MethodGet, current.target, current.header))
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNoContent {
		return nil, v.receiveResponse(current, response)
	}
	defer response.Body.Close()
	if location := response.Header.Get("Location"); location != "" && response.StatusCode < http.StatusBadRequest {
		discardBody(response)
		return resolveReference(current.target, location)
	}
	v.recordEvent(func(time.Duration) {
		if !v.policy.IsInFlight(current.id) {
			return
		}
		if link, err := parseNextLink(current.target, response.Header); err == nil {
			v.renewToken(link)
		}
		if v.options.FollowRaids && response.Header.Get(api.HeaderRaid) != "" {
			v.recordRaid(response.Header)
		}
	})
	return nil, readProblem(response)
}

// handleFailure returns err if the Viewer retries it, and otherwise ends the round. It requires v.mu.
func (v *Viewer) handleFailure(now time.Duration, failed *attempt, err error) error {
	problem, isProblem := errors.AsType[*Problem](err)
	isGeneralRefusal := isProblem && (problem.Type == api.ProblemNoCapacity || problem.Type == api.ProblemSlowLink)
	switch {
	case (isGeneralRefusal || !isTransient(err)) && v.revertRaid():
		v.interruptRound()
	case errors.Is(err, ErrDigestMismatch):
		v.policy.RecordInvalidResponse(now, failed.id)
	case isProblem && (problem.Status == http.StatusServiceUnavailable || problem.Status == http.StatusTooManyRequests):
		if problem.Type == api.ProblemSlowLink {
			v.lastTransfer = api.TransferReport{} // The next body measures the throughput again.
		}
		v.policy.RecordRefusal(now, failed.id, problem.RetryAfter, isGeneralRefusal)
	case isTransient(err):
		v.policy.RecordFailure(now, failed.id)
	case problem.Status == http.StatusNotFound:
		return v.endSession(now, fmt.Errorf("%w: %w", ErrStreamOffline, err))
	case problem.Status == http.StatusGone:
		return v.endSession(now, fmt.Errorf("%w: %w", ErrBroadcastEnded, err))
	case v.slotURL != nil:
		v.slotURL = nil // The token has expired or its secret was retired.
		v.policy.RecordFailure(now, failed.id)
	default:
		return v.endSession(now, err)
	}
	return err
}

// endSession makes ReceiveSegment return err, unless a raid is announced, which then starts early.
// It requires v.mu.
func (v *Viewer) endSession(now time.Duration, err error) (retryCause error) {
	if v.raid.target != "" {
		v.raid.isDue = true
		v.interruptRound()
		return err
	}
	v.slotURL, v.round.err = nil, err
	v.policy.EndSession(now)
	v.endRound()
	return nil
}

// wrapError requires v.mu.
func (v *Viewer) wrapError(host string, err error) error {
	return fmt.Errorf("watch %s at %s: %w", v.stream, host, stripURL(err))
}

func newRequest(ctx context.Context, method string, target *url.URL, header http.Header) *http.Request {
	request := http.Request{
		Method: method, URL: target, Host: target.Host, Header: header,
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
	}
	return request.WithContext(ctx)
}
