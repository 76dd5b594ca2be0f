package webhook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const (
	requestTimeout = 15 * time.Second
	// The delay of a retry doubles from minRetryDelay to maxRetryDelay, and is then shortened by up to half at random.
	minRetryDelay = time.Second
	maxRetryDelay = time.Minute
	// minFailureTime of requests without a response makes the standbys try the event.
	minFailureTime   = 2 * time.Second
	maxResponseBytes = 64 << 10
)

// errStatus shows that the route works. A takeover would only repeat the page, which a rate limit then refuses again.
var errStatus = errors.New("has answered with status")

// Signer signs with each of its secrets, so that a receiver can change its secret without a failed request.
type Signer []*standardwebhooks.Webhook

// NewSigner takes secrets in base64, with or without the prefix whsec_.
func NewSigner(secrets [][]byte) (Signer, error) {
	signer := make(Signer, len(secrets))
	for index, secret := range secrets {
		var err error
		if signer[index], err = standardwebhooks.NewWebhook(string(secret)); err != nil {
			return nil, fmt.Errorf("secret %d is not base64, with or without the prefix whsec_: %w", index+1, err)
		}
	}
	return signer, nil
}

func (s Signer) setHeaders(header http.Header, id string, now time.Time, body []byte) (err error) {
	signatures := make([]string, len(s))
	for index, secret := range s {
		if signatures[index], err = secret.Sign(id, now, body); err != nil {
			return err
		}
	}
	header.Set(standardwebhooks.HeaderWebhookID, id)
	header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	return nil
}

// deliverEvent repeats the request until it succeeds, or ctx or the term ends.
func (s *Sender) deliverEvent(ctx context.Context, current *term, event api.Event) error {
	var firstFailedAt time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		if err := current.waitForConfirmation(ctx); err != nil {
			return err
		}
		startedAt := time.Now()
		err := s.attemptEvent(ctx, event)
		if err == nil && firstFailedAt.IsZero() {
			return nil
		} else if err == nil {
			current.reportEvent(ctx, event, false)
			return nil
		}
		if firstFailedAt = cmp.Or(firstFailedAt, startedAt); time.Since(firstFailedAt) >= minFailureTime && !errors.Is(err, errStatus) {
			current.reportEvent(ctx, event, true)
		}
		if !timing.SleepFor(ctx, delay-rand.N(delay/2)) {
			return ctx.Err()
		}
	}
}

// attemptEvent sends one request, and counts its outcome.
func (s *Sender) attemptEvent(ctx context.Context, event api.Event) error {
	err := s.postEvent(ctx, event)
	if err == nil {
		s.metrics.deliveries.Inc()
	} else if ctx.Err() == nil {
		s.metrics.failures.Inc()
		s.failureLog.Do(func() {
			s.options.Logger.Warn("webhook request failed", "webhook", s.name, "event", event.ID, "error", err)
		})
	}
	return err
}

// postEvent follows no redirect, which could turn the POST into a GET whose 200 acknowledges nothing.
func (s *Sender) postEvent(ctx context.Context, event api.Event) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.options.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if err := s.options.Signer.setHeaders(request.Header, event.ID, time.Now(), body); err != nil {
		return err
	}
	response, err := s.options.Transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("host %q: %w", request.URL.Host, err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // An error only costs the connection.
	if response.StatusCode < http.StatusOK || response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("host %q %w %d, expected 2xx", request.URL.Host, errStatus, response.StatusCode)
	}
	return nil
}
