// Package webhook pushes the event feed to a URL, signed as Standard Webhooks specifies.
//
// Any number of directory nodes may run a Sender for one URL. etcd names the process that sends, and has its cursor.
// Another takes over once that process has lost its lease, or once it has delivered an event that the sender reports as failing.
// An event that the receiver answers with an error status is not reported, and causes no takeover.
//
// Invariants:
//   - The cursor passes an event only after the receiver has acknowledged it, or an api.EventFeedReset follows.
//   - An event is first sent after all earlier events of its stream were acknowledged. A repetition has the same ID.
//   - A request starts only within confirmationLifetime of a read of the state that permits it, so none follows a restore.
package webhook

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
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
	// standbyReadInterval is the least time between a standby's reads of the state.
	standbyReadInterval = 2 * time.Second
	etcdTimeout         = 5 * time.Second
	warningInterval     = 30 * time.Second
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
	probe      probe
}

// probe schedules a standby's requests for metadata.WebhookState.FailingEvent.
type probe struct {
	event string
	dueAt time.Time
	delay time.Duration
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
		if err := s.runTerm(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, errSenderReplaced) {
			s.warnOfEtcd(err)
		}
	}
	return nil
}

func (s *Sender) warnOfEtcd(err error) {
	s.failureLog.Do(func() { s.options.Logger.Warn("webhook waits for etcd", "webhook", s.name, "error", err) })
}

// runTerm sends until another process has taken over, or waits as a standby.
func (s *Sender) runTerm(ctx context.Context) error {
	current := &term{sender: s, turn: make(chan struct{}, 1), confirmedAt: time.Now()}
	state, err := s.readState(ctx)
	if err != nil {
		return err
	}
	if state.Sender != s.options.Self {
		if !s.isLive(s.options.Self) || s.isLive(state.Sender) && !s.runStandby(ctx, state) {
			return nil
		}
		state.Sender, state.FailingEvent = s.options.Self, ""
		state, err = s.saveState(ctx, state)
	}
	for current.state = state; err == nil && current.state.Sender == s.options.Self; {
		next := current.state
		err = s.advanceState(ctx, current, &next)
		if next.Revision, next.FailingEvent = current.state.Revision, ""; err == nil && next != current.state {
			err = current.saveState(ctx, next)
		}
	}
	return err
}

// runStandby tries the failing event of state when that is due, and reports whether the receiver has acknowledged it.
// Otherwise it waits for standbyReadInterval, or until the sender has lost its lease.
func (s *Sender) runStandby(ctx context.Context, state metadata.WebhookState) (isAcknowledged bool) {
	if state.FailingEvent != s.probe.event {
		s.probe = probe{event: state.FailingEvent, delay: minRetryDelay}
	}
	var event api.Event
	if !time.Now().Before(s.probe.dueAt) && json.Unmarshal([]byte(state.FailingEvent), &event) == nil {
		if s.attemptEvent(ctx, event) == nil {
			return true
		}
		s.probe.dueAt, s.probe.delay = time.Now().Add(s.probe.delay), min(2*s.probe.delay, maxRetryDelay)
	}
	for startedAt := time.Now(); time.Since(startedAt) < standbyReadInterval && s.isLive(state.Sender) && timing.SleepFor(ctx, standbyInterval); {
	}
	return false
}

func (s *Sender) readState(ctx context.Context) (metadata.WebhookState, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	return s.options.Store.GetWebhook(ctx, s.name)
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
func (s *Sender) advanceState(ctx context.Context, current *term, state *metadata.WebhookState) error {
	if state.NeedsReset {
		state.NeedsReset = false
		return s.deliverEvents(ctx, current, []api.Event{{ID: state.Cursor + "-reset", Type: api.EventFeedReset, Time: time.Now().UTC()}})
	}
	if state.Cursor != "" {
		page, err := s.options.WaitForEvents(ctx, state.Cursor, api.MaxPageSize)
		if err == nil {
			state.Cursor = page.Next
			return s.deliverEvents(ctx, current, page.Events)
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

// deliverEvents returns nil once the receiver has acknowledged all events.
func (s *Sender) deliverEvents(ctx context.Context, current *term, events []api.Event) error {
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
				if err := s.deliverEvent(ctx, current, event); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return deliveries.Wait()
}
