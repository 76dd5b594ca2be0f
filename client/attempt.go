package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"reflect"
	"strings"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// attempt is one live request and the redirects that follow it. One goroutine runs it. After a
// complete response, the next poll reuses it.
type attempt struct {
	viewer  *Viewer
	id      retry.AttemptID
	parent  context.Context // The parent of the context of request, or nil if comparing it would panic.
	cancel  context.CancelFunc
	request *http.Request
	// sendAt is retry.Step.SendAt.
	sendAt time.Duration
	// hedgesDial is retry.Step.HedgesDial. A dial may outlive its request.
	hedgesDial atomic.Bool
	// transferValue is the value of api.HeaderTransfer in request.
	transferValue [1]string
	// keepAliveValue asks for 102 responses, and preferValue for no hold.
	keepAliveValue, preferValue [1]string
	body                        bodyReader
}

func (v *Viewer) startAttempt(step retry.Step[origin]) *attempt {
	started := v.idleAttempt
	if started == nil || started.parent != v.round.ctx {
		v.releaseIdleAttempt()
		started = v.newAttempt()
	}
	target := v.slotURL
	// The Link of a response that has ended early would skip the rest of its segment. One from before SetSignature has the earlier signature.
	if !step.IsPoll || v.rendition.isPending || v.getOffset() > 0 || !strings.Contains(target.RawQuery, v.options.Signature) {
		target = v.buildLiveURL(step, &v.options)
	}
	started.id, started.sendAt, started.transferValue[0] = step.Attempt, step.SendAt, api.FormatTransferReport(v.lastTransfer)
	started.hedgesDial.Store(step.HedgesDial)
	started.request.URL, started.request.Host = target, target.Host
	if delete(started.request.Header, "Prefer"); step.SkipsHold {
		started.request.Header["Prefer"] = started.preferValue[:]
	} else if step.MaxWait > 0 && !step.IsPoll {
		started.request.Header["Prefer"] = []string{api.FormatPreferredWait(step.MaxWait)}
	}
	v.idleAttempt, v.round.attempts = nil, append(v.round.attempts, started)
	return started
}

func (v *Viewer) releaseIdleAttempt() {
	if v.idleAttempt != nil {
		v.idleAttempt.cancel()
	}
}

// newAttempt returns an attempt whose connections and interim responses are reported to the policy.
func (v *Viewer) newAttempt() *attempt {
	ctx, cancel := context.WithCancel(v.round.ctx)
	a := &attempt{viewer: v, cancel: cancel, keepAliveValue: [...]string{api.AcceptProcessing}, preferValue: [...]string{api.PreferNoHold}}
	if reflect.ValueOf(v.round.ctx).Comparable() {
		a.parent = v.round.ctx
	}
	recordHandshake := func(isConfirmed bool) {
		a.recordEvent(func(now time.Duration, id retry.AttemptID) { v.policy.RecordHandshake(now, id, isConfirmed) })
	}
	ctx = context.WithValue(ctx, hedgesDialKey{}, &a.hedgesDial)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { a.recordEvent(v.policy.RecordDial) },
		ConnectDone: func(_, _ string, err error) {
			if err == nil {
				a.recordEvent(v.policy.RecordConnect)
			}
		},
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) { recordHandshake(err == nil) },
		GotConn: func(info httptrace.GotConnInfo) {
			var delay time.Duration
			a.recordEvent(func(now time.Duration, id retry.AttemptID) {
				v.policy.RecordHandshake(now, id, false)
				delay = a.sendAt - now
			})
			if delay > 0 && !timing.SleepFor(ctx, delay) && info.Conn != nil {
				info.Conn.Close() // The transport would still write the request, which takes the viewer's slot from its server.
			}
		},
		Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
			if status == http.StatusProcessing {
				a.recordEvent(v.policy.RecordProcessing)
			}
			return nil
		},
	})
	a.request = newRequest(ctx, http.MethodGet, &url.URL{}, http.Header{api.HeaderTransfer: a.transferValue[:], "Keep-Alive": a.keepAliveValue[:]})
	return a
}

// recordEvent locks the Viewer, passes an event to its policy, and applies the effects.
func (a *attempt) recordEvent(record func(now time.Duration, id retry.AttemptID)) {
	a.viewer.mu.Lock()
	defer a.viewer.mu.Unlock()
	now := a.viewer.readClock()
	record(now, a.id)
	a.viewer.applyPolicy(now)
}

// runAttempt returns the failure or refusal that the Viewer retries, if any.
func (v *Viewer) runAttempt(now time.Duration, current *attempt) (retryCause error) {
	for {
		v.applyPolicy(now)
		location, isMove, err := v.exchangeRequest(current)
		if !v.policy.IsInFlight(current.id) || v.round.ctx.Err() != nil {
			return nil //nolint:nilerr // The attempt is complete or canceled, so its node has not failed.
		}
		host := current.request.Host
		if now = v.readClock(); err != nil {
			return v.handleFailure(now, current, v.wrapError(host, err))
		}
		if v.policy.RecordRedirect(now, current.id, getOrigin(location), isMove); !v.policy.IsInFlight(current.id) {
			return v.wrapError(host, fmt.Errorf("redirect to %s repeats an earlier request", location.Host))
		}
		if location.Query().Has(api.QueryToken) {
			v.slotURL = location // A planned move issues a token for the slot that it reserved.
		}
		current.request.URL, current.request.Host = location, location.Host
	}
}

// exchangeRequest returns an error or the location of a redirect, unless the attempt has ended.
func (v *Viewer) exchangeRequest(current *attempt) (location *url.URL, isMove bool, err error) {
	var response *http.Response
	if v.runUnlocked(func() { response, err = v.options.Transport.RoundTrip(current.request) }); err != nil {
		return nil, false, err
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNoContent {
		return nil, false, v.receiveResponse(current, response)
	}
	isMove = response.Header.Get(api.HeaderRedirectReason) == api.RedirectReasonMove
	reference := response.Header.Get("Location")
	isRedirect := reference != "" && response.StatusCode < http.StatusBadRequest
	if !isRedirect && v.policy.IsInFlight(current.id) {
		if link, err := parseNextLink(current.request.URL, response.Header); err == nil {
			v.renewToken(link)
		}
		// Without a notice, only the end of the stream cancels a raid: any node may refuse a request.
		if notice := parseRaidNotice(response.Header); v.options.FollowRaids && !v.isSwitching() && (notice.target != "" || isEndStatus(response.StatusCode)) {
			v.recordRaid(notice)
		}
	}
	v.runUnlocked(func() {
		defer response.Body.Close()
		if !isRedirect {
			err = readProblem(response)
			return
		}
		discardBody(response)
		location, err = resolveReference(current.request.URL, reference)
	})
	return location, isMove, err
}

// handleFailure returns err if the Viewer retries it, and otherwise ends the round.
func (v *Viewer) handleFailure(now time.Duration, failed *attempt, err error) error {
	problem, isProblem := errors.AsType[*Problem](err)
	isGeneral := isProblem && isGeneralRefusal(problem)
	isRefusal := isProblem && (problem.Status == http.StatusServiceUnavailable || problem.Status == http.StatusTooManyRequests)
	if isProblem && problem.Type == api.ProblemSlowLink {
		v.lastTransfer = api.TransferReport{} // The next body measures the throughput again.
	}
	switch isRejected := isGeneral || !isTransient(err); {
	case v.raid.followed.target != "" && isRejected:
		v.revertRaid(true)
		v.returnToServer(now, 0)
	case v.raid.followed.target != "" && isRefusal:
		v.revertRaid(false)
		v.returnToServer(now, max(problem.RetryAfter, timeouts.ResumeAllowance))
	// Only requests at its server keep the slot. If that server refuses too, it may be partitioned, so the policy decides.
	case isRefusal && v.hasSourceSlot() && v.policy.HasSlotElsewhere(getOrigin(failed.request.URL)):
		v.returnToServer(now, max(problem.RetryAfter, timeouts.ResumeAllowance))
	case errors.Is(err, ErrDigestMismatch):
		v.policy.RecordInvalidResponse(now, failed.id)
	case isRefusal:
		v.policy.RecordRefusal(now, failed.id, problem.RetryAfter, isGeneral || problem.IsGeneral)
	case isTransient(err):
		v.policy.RecordFailure(now, failed.id)
	case isEndStatus(problem.Status) && v.raid.target != "": // The raid starts early.
		v.raid.isDue = true
		v.interruptRound()
	case problem.Type == api.ProblemRenditionUnknown:
		return v.endSession(now, fmt.Errorf("%w: %w", ErrRenditionUnknown, err))
	case problem.Status == http.StatusNotFound:
		return v.endSession(now, fmt.Errorf("%w: %w", ErrStreamOffline, err))
	case problem.Status == http.StatusGone:
		return v.endSession(now, fmt.Errorf("%w: %w", ErrBroadcastEnded, err))
	case v.slotURL != nil && !v.hasSourceSlot():
		v.slotURL = nil // The token has expired or its secret was retired.
		v.policy.RecordFailure(now, failed.id)
	default:
		return v.endSession(now, err)
	}
	return err
}

// isGeneralRefusal reports whether every node would give the same refusal.
func isGeneralRefusal(problem *Problem) bool {
	return problem.Type == api.ProblemNoCapacity || problem.Type == api.ProblemSlowLink
}

func isEndStatus(status int) bool { return status == http.StatusNotFound || status == http.StatusGone }

// returnToServer ends the round after a failed switch. The next request goes to the viewer's server after delay.
func (v *Viewer) returnToServer(now, delay time.Duration) {
	v.interruptRound()
	v.policy.ClearUnansweredTime()
	v.policy.ReturnToServer(now, now+delay)
}

// endSession makes ReceiveSegment return err. A failed switch leaves the viewer its slot and its server.
func (v *Viewer) endSession(now time.Duration, err error) (retryCause error) {
	if v.round.err, v.raid = err, (raidState{}); v.hasSourceSlot() {
		v.returnToServer(now, timeouts.ResumeAllowance)
		return nil
	}
	v.recordEnd()
	v.policy.EndSession(now)
	v.endRound(now)
	return nil
}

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
