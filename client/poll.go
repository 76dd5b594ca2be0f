package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const (
	maxRedirectCount = 10
	// minHoldTime separates a 204 that the server held from one that it sent at once.
	minHoldTime = 100 * time.Millisecond
	// maxUrgentBackoff applies while a viewer can still meet its deadline and a directory answers.
	maxUrgentBackoff = 250 * time.Millisecond
	// outageBackoffFactor spaces the lookups 1 to 2 s apart while no directory node accepts them.
	// Otherwise the refused connections compete with the nodes that start.
	outageBackoffFactor = 2
	// rejoinDelay follows an error of ReceiveSegment, and a refusal without a retry hint.
	rejoinDelay = time.Second
)

// runStep performs one delay and one HTTP exchange. It returns only errors that end ReceiveSegment.
func (v *Viewer) runStep(ctx context.Context, cancel context.CancelCauseFunc) (Delivery, bool, error) {
	if err := v.beginStep(cancel); err != nil {
		return Delivery{}, false, err
	}
	if delay := time.Until(v.retryAt); delay > 0 && !timing.SleepFor(ctx, delay) {
		return Delivery{}, false, nil // ReceiveSegment examines the cause of the interruption.
	}
	isLookup := v.target == nil
	target, delivery, isDelivered, err := v.exchangeRequest(ctx, cancel)
	defer v.watchdog.stopTimer()
	if err == nil {
		return delivery, isDelivered, nil
	}
	if cause := context.Cause(ctx); errors.Is(cause, ErrStalled) {
		err = v.watchdog.getTimeoutCause()
	} else if cause != nil {
		return Delivery{}, false, nil //nolint:nilerr // The node has not failed, so the request is repeated.
	}
	return Delivery{}, false, v.handleFailure(v.wrapError(target, err), target.Host, isLookup)
}

func (v *Viewer) wrapError(target *url.URL, err error) error {
	return fmt.Errorf("watch %s at %s: %w", v.stream, target.Host, stripURL(err))
}

// buildLiveURL returns the request that joins, resumes or switches to v.stream at host.
func (v *Viewer) buildLiveURL(scheme, host string) *url.URL {
	query := url.Values{}
	if v.slotURL != nil {
		query = v.slotURL.Query()
		query.Del(api.QueryHops)
		query.Del(api.QueryAfter)
	}
	if v.lastNumber != 0 {
		query.Set(api.QueryAfter, strconv.FormatUint(v.lastNumber, 10))
	}
	if v.options.Region != "" {
		query.Set(api.QueryRegion, v.options.Region)
	}
	if v.options.Signature != "" {
		query.Set(api.QuerySignature, v.options.Signature)
	}
	return &url.URL{Scheme: scheme, Host: host, Path: "/v1/streams/" + v.stream + "/live", RawQuery: query.Encode()}
}

// newPollRequest returns a request whose response headers are due after wait.
func (v *Viewer) newPollRequest(ctx context.Context, target *url.URL, wait time.Duration) *http.Request {
	request := newRequest(ctx, http.MethodGet, target)
	if isReturning := v.slotURL != nil && v.timeouts.dueAt.IsZero(); isReturning || wait < api.MaxHoldTime {
		request.Header[api.HeaderWait] = []string{strconv.FormatInt(wait.Milliseconds(), 10)}
	}
	if v.lastTransfer.Size > 0 && !v.isReportWithheld {
		request.Header[api.HeaderTransfer] = []string{api.FormatTransferReport(v.lastTransfer)}
	}
	return request
}

// exchangeRequest starts the watchdog, and sends v.target or a lookup. It returns the URL that it used.
func (v *Viewer) exchangeRequest(ctx context.Context, cancel context.CancelCauseFunc) (target *url.URL, delivery Delivery, isDelivered bool, err error) {
	sentAt := time.Now()
	var response *http.Response
	if target = v.target; target == nil {
		v.redirectCount = 0
		v.watchdog.startTimer(v.timeouts.getSilenceTimeout(sentAt, handshakeAllowance), cancel)
		target, response, err = v.sendLookup(ctx)
	} else {
		if v.suspectsCongestion(sentAt) {
			target = forbidRedirects(target)
		}
		wait, timeout := v.timeouts.planPoll(sentAt, v.isRedirected)
		v.watchdog.startTimer(timeout, cancel)
		response, err = v.options.Transport.RoundTrip(v.newPollRequest(ctx, target, wait))
	}
	if err != nil {
		return target, Delivery{}, false, err
	}
	defer response.Body.Close()
	delivery, isDelivered, err = v.handleResponse(target, response, sentAt)
	return target, delivery, isDelivered, err
}

func (v *Viewer) handleResponse(target *url.URL, response *http.Response, sentAt time.Time) (delivery Delivery, isDelivered bool, err error) {
	now, deadline := time.Now(), api.ParseDeadline(response.Header.Get(api.HeaderDeadline), sentAt)
	v.timeouts.recordResponse(now, now.Sub(sentAt))
	switch response.StatusCode {
	case http.StatusOK:
		limit := v.timeouts.beginBody(now, deadline, v.lastTransfer.Time >= api.SlowTransferTime)
		v.watchdog.watchBody(response.Body, response.ContentLength, v.timeouts.getSilenceTimeout(now, 0), limit)
		delivery, err = readDelivery(response, &v.watchdog)
		if report, isMeasured := v.watchdog.measureTransfer(); isMeasured {
			v.lastTransfer, v.isReportWithheld = report, false
		}
		if err != nil {
			return Delivery{}, false, err
		}
		if err := v.followLink(target, response.Header, deadline); err != nil {
			return Delivery{}, false, err
		}
		delivery.Stream, v.lastNumber, v.quickReplyCount = v.stream, delivery.Number, 0
		return delivery, true, nil
	case http.StatusNoContent:
		if now.Sub(sentAt) < minHoldTime {
			v.quickReplyCount++
			v.retryAt = now.Add(computeBackoff(v.quickReplyCount))
		} else {
			v.quickReplyCount = 0
		}
		return Delivery{}, false, v.followLink(target, response.Header, deadline)
	case http.StatusTemporaryRedirect, http.StatusPermanentRedirect, http.StatusFound, http.StatusMovedPermanently:
		discardBody(response)
		if isOwnServer := v.target != nil && !v.isRedirected; isOwnServer && !v.timeouts.dueAt.IsZero() {
			v.timeouts.dueAt = now.Add(api.FreshnessBound)
		}
		return Delivery{}, false, v.followRedirect(target, response.Header.Get("Location"))
	default:
		if v.target != nil {
			v.timeouts.recordServerResponse(now, target.Host)
		}
		if link, err := parseNextLink(target, response.Header); err == nil && v.slotURL != nil {
			v.renewToken(link.Query().Get(api.QueryToken))
		}
		return Delivery{}, false, readProblem(response)
	}
}

// followLink records that the server of target serves the viewer.
func (v *Viewer) followLink(target *url.URL, header http.Header, deadline api.Deadline) error {
	link, err := parseNextLink(target, header)
	if err != nil {
		return err
	}
	v.setSlotURL(link)
	v.target, v.isRedirected = link, false
	v.retryState = retryState{}
	now := time.Now()
	v.timeouts.recordServerResponse(now, target.Host)
	v.timeouts.recordService(now, deadline.Next)
	return nil
}

// renewToken replaces the token of v.slotURL, which still names the server that Close must tell.
func (v *Viewer) renewToken(token string) {
	if token == "" {
		return
	}
	renewed, query := *v.slotURL, v.slotURL.Query()
	query.Set(api.QueryToken, token)
	renewed.RawQuery = query.Encode()
	v.setSlotURL(&renewed)
}

func (v *Viewer) followRedirect(target *url.URL, location string) error {
	if v.redirectCount++; v.redirectCount > maxRedirectCount {
		return fmt.Errorf("more than %d consecutive redirects", maxRedirectCount)
	}
	if location == "" {
		return errors.New("redirect has no Location header")
	}
	next, err := resolveReference(target, location)
	if err != nil {
		return err
	}
	if strings.Contains(next.RawQuery, api.QueryToken+"=") {
		v.setSlotURL(next) // A planned move can issue a token for the slot that it reserved.
	}
	v.target, v.isRedirected = next, true
	return nil
}

// handleFailure schedules the directory request that follows err at host. It returns an error if ReceiveSegment must end.
func (v *Viewer) handleFailure(err error, host string, isLookup bool) error {
	problem, isProblem := errors.AsType[*Problem](err)
	if isProblem && v.stayAtServer(problem, err) {
		return nil
	}
	wasJoining := isLookup || v.isRedirected
	v.hasLostTarget = v.hasLostTarget || (v.isRedirected && !isProblem)
	v.target, v.isRedirected = nil, false
	v.failureCount++
	delay := computeBackoff(v.failureCount)
	if v.rotation.hasResponder && v.timeouts.isUrgent(time.Now()) {
		// The directory will soon notice the node that has failed.
		delay = min(delay, maxUrgentBackoff, max(time.Until(v.timeouts.getCutoff()), minHedgeDelay))
	} else if isLookup && !isProblem && !errors.Is(err, ErrStalled) && v.failureCount > maxLookupAttempts {
		delay *= outageBackoffFactor
	}

	isRefusal := isProblem && (problem.Status == http.StatusServiceUnavailable || problem.Status == http.StatusTooManyRequests)
	switch {
	case isRefusal:
		delay, v.timeouts.dueAt = max(problem.RetryAfter, rejoinDelay), time.Time{}
		v.isReportWithheld = v.isReportWithheld || problem.Type == api.ProblemSlowLink
	case errors.Is(err, errSlowBody):
	case errors.Is(err, ErrStalled) || !isProblem && v.suspectsCongestion(time.Now()):
		delay += v.timeouts.recordStall(time.Now(), host)
	case isTransient(err):
	case problem.Status == http.StatusNotFound:
		return v.endSession(fmt.Errorf("%w: %w", ErrStreamOffline, err))
	case problem.Status == http.StatusGone:
		return v.endSession(fmt.Errorf("%w: %w", ErrBroadcastEnded, err))
	case v.slotURL != nil:
		v.setSlotURL(nil) // The token has expired or its secret was retired.
	default:
		return v.endSession(err)
	}

	directoryCount := len(v.options.DirectoryURLs)
	switch {
	case isLookup && errors.Is(err, ErrStalled):
		v.rotation.skipAhead(directoryCount)
	case isLookup && !isRefusal:
		v.rotation.advanceIndex(directoryCount)
	case wasJoining && isRefusal && v.slotURL == nil && problem.Type == api.ProblemNoCapacity:
		// The directory has already considered every region for this new viewer.
	case wasJoining && !isRefusal && v.suspectsCongestion(time.Now()):
		v.rotation = directoryRotation{} // A directory of another region would add a connection.
	case wasJoining:
		// The directory responds, but it may be cut off together with its servers.
		if v.failedJoinCount++; v.failedJoinCount > 1 {
			v.rotation.skipAhead(directoryCount)
		}
	}
	v.retryAt = time.Now().Add(delay)
	v.reportRetry(err, delay)
	return nil
}

func (v *Viewer) reportRetry(cause error, delay time.Duration) {
	if v.options.OnRetry != nil {
		v.options.OnRetry(cause, delay)
	}
}

// endSession makes the next request a new join, and returns err.
func (v *Viewer) endSession(err error) error {
	v.setSlotURL(nil)
	v.retryState, v.timeouts.isAdmitted, v.timeouts.dueAt = retryState{}, false, time.Time{}
	v.retryAt = time.Now().Add(rejoinDelay)
	return err
}
