package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// confirmationLifetime is below the 4 s for which a restore waits at least.
const confirmationLifetime = 3 * time.Second

var errSenderReplaced = errors.New("another process has taken over the webhook")

// term is the time for which etcd names this process as the sender.
type term struct {
	sender *Sender
	// turn is held during each call to etcd, and guards the fields below while events are in flight.
	turn  chan struct{}
	state metadata.WebhookState
	// confirmedAt is the start of the latest call that has returned state.
	confirmedAt time.Time
}

// waitForConfirmation returns nil once a request may start.
func (t *term) waitForConfirmation(ctx context.Context) error {
	t.turn <- struct{}{}
	defer func() { <-t.turn }()
	for time.Since(t.confirmedAt) >= confirmationLifetime && t.state.Sender == t.sender.options.Self {
		startedAt := time.Now()
		switch state, err := t.sender.readState(ctx); {
		case err == nil && (state.Sender != t.state.Sender || state.Cursor != t.state.Cursor):
			return errSenderReplaced
		case err == nil:
			t.state, t.confirmedAt = state, startedAt
		case !timing.SleepFor(ctx, standbyInterval):
			return ctx.Err()
		default:
			t.sender.warnOfEtcd(err)
		}
	}
	if t.state.Sender != t.sender.options.Self {
		return errSenderReplaced
	}
	return nil
}

// reportEvent offers a failing event to the standbys unless another is on offer, or withdraws it after its delivery.
func (t *term) reportEvent(ctx context.Context, event api.Event, isFailing bool) {
	t.turn <- struct{}{}
	defer func() { <-t.turn }()
	encoded, _ := json.Marshal(event) // Its request has had the same body.
	previous, next := string(encoded), t.state
	if next.FailingEvent = ""; isFailing {
		previous, next.FailingEvent = "", string(encoded)
	}
	if t.state.FailingEvent == previous && t.state.Sender == t.sender.options.Self {
		_ = t.saveState(ctx, next) // The next failure or page repeats it.
	}
}

func (t *term) saveState(ctx context.Context, state metadata.WebhookState) error {
	startedAt := time.Now()
	state, err := t.sender.saveState(ctx, state)
	if err == nil {
		t.state, t.confirmedAt = state, startedAt
	}
	return err
}
