// Package webhook pushes the event feed to a URL, signed as Standard Webhooks specifies.
//
// Any number of directory nodes may run a Sender for one URL. etcd names the process that sends, and has its cursor.
// Another takes over once that process has lost its lease.
//
// Invariants:
//   - The cursor passes an event only after the receiver has acknowledged it, or an api.EventFeedReset follows.
//   - An event is first sent after all earlier events of its stream were acknowledged. A repetition has the same ID.
package webhook

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// MaxConcurrentRequests bounds the streams whose events are in flight.
	MaxConcurrentRequests = 64
	// standbyInterval separates two checks of the sender in the roster, and two attempts after an error of etcd.
	standbyInterval = 500 * time.Millisecond
	etcdTimeout     = 5 * time.Second
	warningInterval = 30 * time.Second
)

// Store is the part of metadata.Client that a Sender uses.
type Store interface {
	cluster.RosterSource
	GetWebhook(ctx context.Context, name string) (metadata.WebhookState, error)
	SwapWebhook(ctx context.Context, name string, state metadata.WebhookState) (metadata.WebhookState, error)
}

// Options configures a Sender.
type Options struct {
	Self      metadata.Holder
	URL       string
	Signer    Signer
	Transport http.RoundTripper
	Store     Store
	// WaitForEvents is that of events.Feed.
	WaitForEvents func(ctx context.Context, after string, limit int) (api.EventPage, error)
	Logger        *slog.Logger
	Metrics       *Metrics
}

// Sender delivers the feed to one URL.
type Sender struct {
	options Options
	// name identifies the webhook in etcd, metrics and logs, because its URL may contain a credential.
	name       string
	metrics    senderMetrics
	failureLog rate.Sometimes
}

// NewSender returns a Sender. The caller must call Run.
func NewSender(options Options) *Sender {
	digest := sha256.Sum256([]byte(options.URL))
	name := hex.EncodeToString(digest[:6])
	return &Sender{options: options, name: name, metrics: options.Metrics.selectWebhook(name), failureLog: rate.Sometimes{Interval: warningInterval}}
}

// Run returns after ctx ends.
func (s *Sender) Run(ctx context.Context) error {
	for ok := true; ok; ok = timing.SleepFor(ctx, standbyInterval) {
		if err := s.runTerm(ctx); err != nil && ctx.Err() == nil {
			s.failureLog.Do(func() { s.options.Logger.Warn("webhook waits for etcd", "webhook", s.name, "error", err) })
		}
	}
	return nil
}

// runTerm sends until another process has taken over, or waits until the current sender has lost its lease.
func (s *Sender) runTerm(ctx context.Context) error {
	readContext, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	state, err := s.options.Store.GetWebhook(readContext, s.name)
	if err != nil {
		return err
	}
	if state.Sender != s.options.Self {
		if s.isLive(state.Sender) || !s.isLive(s.options.Self) {
			for s.isLive(state.Sender) && timing.SleepFor(ctx, standbyInterval) {
			}
			return nil
		}
		state.Sender = s.options.Self
		state, err = s.saveState(ctx, state)
	}
	for err == nil && state.Sender == s.options.Self {
		next := state
		if err = s.advanceState(ctx, &next); err == nil && next != state {
			state, err = s.saveState(ctx, next)
		}
	}
	return err
}

func (s *Sender) saveState(ctx context.Context, state metadata.WebhookState) (metadata.WebhookState, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	return s.options.Store.SwapWebhook(ctx, s.name, state)
}

func (s *Sender) isLive(process metadata.Holder) bool {
	member, _ := s.options.Store.GetRoster().GetMember(process.ID)
	return member.Live && member.BootID == process.BootID
}

// advanceState delivers what follows state, and updates state to match.
func (s *Sender) advanceState(ctx context.Context, state *metadata.WebhookState) error {
	if state.NeedsReset {
		state.NeedsReset = false
		return s.deliverEvents(ctx, state.Revision, []api.Event{{ID: state.Cursor + "-reset", Type: api.EventFeedReset, Time: time.Now().UTC()}})
	}
	if state.Cursor != "" {
		page, err := s.options.WaitForEvents(ctx, state.Cursor, api.MaxPageSize)
		if err == nil {
			state.Cursor = page.Next
			return s.deliverEvents(ctx, state.Revision, page.Events)
		}
		if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Type != api.ProblemCursorExpired {
			return err
		}
		s.options.Logger.Error("webhook skips to the end of the feed", "webhook", s.name, "error", err)
	}
	page, err := s.options.WaitForEvents(ctx, api.CursorLatest, 1)
	state.Cursor, state.NeedsReset = page.Next, true
	return err
}

// deliverEvents returns nil once the receiver has acknowledged all events, which follow the state at revision.
func (s *Sender) deliverEvents(ctx context.Context, revision int64, events []api.Event) error {
	if len(events) == 0 {
		return nil
	}
	s.metrics.pendingSince.Set(float64(events[0].Time.Unix()))
	defer s.metrics.pendingSince.Set(0)
	eventsByStream := make(map[string][]api.Event)
	var streams []string
	for _, event := range events {
		if eventsByStream[event.Stream] == nil {
			streams = append(streams, event.Stream)
		}
		eventsByStream[event.Stream] = append(eventsByStream[event.Stream], event)
	}
	deliveries, ctx := errgroup.WithContext(ctx)
	deliveries.SetLimit(MaxConcurrentRequests)
	for _, stream := range streams {
		deliveries.Go(func() error {
			for _, event := range eventsByStream[stream] {
				if err := s.deliverEvent(ctx, revision, event); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return deliveries.Wait()
}
