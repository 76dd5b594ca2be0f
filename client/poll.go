package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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
	// handshakeAllowance extends the stall timeout of a request that probably opens a connection.
	handshakeAllowance = 300 * time.Millisecond
	// minHoldTime separates a 204 that the server held from one that it sent at once.
	minHoldTime = 100 * time.Millisecond
	// rejoinDelay follows an error of ReceiveSegment, and a refusal without a retry hint.
	rejoinDelay = time.Second

	// A directory answers from memory. A viewer that resumes has a deadline and allows only for a
	// handshake and a round trip; a new viewer also allows for a queue.
	resumeLookupTimeout = 700 * time.Millisecond
	joinLookupTimeout   = 2 * time.Second
	// urgentStallCount is the stalls of a resume in a paused region: a server and two directories.
	urgentStallCount    = 3
	maxTimeoutDoublings = 2
	// stallBackoff is the longest delay after the first overload stall. It doubles like a timeout.
	stallBackoff = 500 * time.Millisecond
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
	target, timeout := v.selectTarget()
	v.watchdog.startTimer(timeout, cancel)
	delivery, isDelivered, err := v.exchangeRequest(ctx, target)
	v.watchdog.stopTimer()
	if err == nil {
		return delivery, isDelivered, nil
	}
	if cause := context.Cause(ctx); errors.Is(cause, ErrStalled) {
		err = ErrStalled
	} else if cause != nil {
		return Delivery{}, false, nil //nolint:nilerr // The node has not failed, so the request is repeated.
	}
	return Delivery{}, false, v.handleFailure(fmt.Errorf("watch %s at %s: %w", v.stream, target.Host, stripURL(err)), isLookup)
}

// selectTarget returns the next request and the timeout for its response headers.
func (v *Viewer) selectTarget() (*url.URL, time.Duration) {
	coldTimeout := v.scaleTimeout(v.options.StallTimeout + handshakeAllowance)
	switch {
	case v.target != nil && v.isRedirected:
		return v.target, coldTimeout
	case v.target != nil:
		return v.target, v.options.StallTimeout
	}
	v.redirectCount = 0
	scheme, host, _ := strings.Cut(joinURL(v.options.DirectoryURLs[v.rotation.index], ""), "://")
	timeout := v.scaleTimeout(resumeLookupTimeout)
	if len(v.options.DirectoryURLs) == 1 {
		timeout = coldTimeout
	} else if v.slotURL == nil {
		timeout = v.scaleTimeout(joinLookupTimeout)
	}
	return v.buildLiveURL(scheme, host), timeout
}

// countOverloadStalls returns the stalls that suggest an overloaded cluster rather than a failed
// region. Abandoning requests at a fixed timeout would keep such a cluster overloaded.
func (v *Viewer) countOverloadStalls() int {
	if v.slotURL == nil {
		return v.stallCount
	}
	return max(v.stallCount-urgentStallCount, 0)
}

// scaleTimeout doubles timeout for each overload stall, up to maxTimeoutDoublings times.
func (v *Viewer) scaleTimeout(timeout time.Duration) time.Duration {
	return timeout << min(v.countOverloadStalls(), maxTimeoutDoublings)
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

func (v *Viewer) exchangeRequest(ctx context.Context, target *url.URL) (delivery Delivery, isDelivered bool, err error) {
	startedAt := time.Now()
	response, err := v.options.Transport.RoundTrip(newRequest(ctx, http.MethodGet, target))
	if err != nil {
		return Delivery{}, false, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		v.watchdog.watchBody(response.Body, v.options.StallTimeout)
		if delivery, err = readDelivery(response, &v.watchdog); err != nil {
			return Delivery{}, false, err
		}
		if err := v.followLink(target, response.Header); err != nil {
			return Delivery{}, false, err
		}
		delivery.Stream, v.lastNumber, v.quickReplyCount = v.stream, delivery.Number, 0
		return delivery, true, nil
	case http.StatusNoContent:
		if time.Since(startedAt) < minHoldTime {
			v.quickReplyCount++
			v.retryAt = time.Now().Add(computeBackoff(v.quickReplyCount))
		} else {
			v.quickReplyCount = 0
		}
		return Delivery{}, false, v.followLink(target, response.Header)
	case http.StatusTemporaryRedirect, http.StatusPermanentRedirect, http.StatusFound, http.StatusMovedPermanently:
		discardBody(response)
		return Delivery{}, false, v.followRedirect(target, response.Header.Get("Location"))
	default:
		return Delivery{}, false, readProblem(response)
	}
}

// followLink records that the server of target serves the viewer.
func (v *Viewer) followLink(target *url.URL, header http.Header) error {
	link, err := parseNextLink(target, header)
	if err != nil {
		return err
	}
	v.setSlotURL(link)
	v.target, v.isRedirected = link, false
	v.retryState = retryState{}
	return nil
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

// handleFailure schedules the next directory request. It returns an error if ReceiveSegment must end.
func (v *Viewer) handleFailure(err error, isLookup bool) error {
	wasJoining := isLookup || v.isRedirected
	v.target, v.isRedirected = nil, false
	v.failureCount++
	delay := computeBackoff(v.failureCount)

	problem, isProblem := errors.AsType[*Problem](err)
	isRefusal := isProblem && (problem.Status == http.StatusServiceUnavailable || problem.Status == http.StatusTooManyRequests)
	switch {
	case isRefusal:
		delay = max(problem.RetryAfter, rejoinDelay)
	case errors.Is(err, ErrStalled):
		v.stallCount++
		if overloadCount := v.countOverloadStalls(); overloadCount > 0 {
			delay += rand.N(stallBackoff << min(overloadCount-1, maxTimeoutDoublings+1))
		}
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
	case wasJoining:
		// The directory responds, but it may be cut off together with its servers.
		if v.failedJoinCount++; v.failedJoinCount > 1 {
			v.rotation.skipAhead(directoryCount)
		}
	}
	v.retryAt = time.Now().Add(delay)
	if v.options.OnRetry != nil {
		v.options.OnRetry(err, delay)
	}
	return nil
}

// endSession makes the next request a new join, and returns err.
func (v *Viewer) endSession(err error) error {
	v.setSlotURL(nil)
	v.retryState = retryState{}
	v.retryAt = time.Now().Add(rejoinDelay)
	return err
}
