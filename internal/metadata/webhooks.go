package metadata

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
)

// webhookPrefix has the WebhookState of each webhook. Only a restore deletes from it.
const webhookPrefix = store.KeyRoot + "webhooks/"

// WebhookState is the progress of one webhook. It changes by compare-and-swap.
type WebhookState struct {
	// Revision is the etcd revision of the last change, or 0 if the webhook has no state.
	Revision int64 `json:"-"`
	// Sender is the process that delivers the events.
	Sender Holder `json:"sender"`
	// Cursor follows events that the receiver has all acknowledged.
	Cursor string `json:"cursor"`
	// NeedsReset is true until the receiver has acknowledged the api.EventFeedReset that precedes Cursor.
	NeedsReset bool `json:"needs_reset,omitempty"`
	// FailingEvent is the JSON of an event whose requests fail at Sender, or "". A process that can deliver it may take over.
	FailingEvent string `json:"failing_event,omitempty"`
}

// GetWebhook returns the state of the webhook name, or the zero WebhookState.
func (c *EventStore) GetWebhook(ctx context.Context, name string) (WebhookState, error) {
	return c.commitWebhook(ctx, name, store.ReadAccess)
}

// SwapWebhook stores state if the webhook's revision is still state.Revision. It returns the state that is then current.
func (c *EventStore) SwapWebhook(ctx context.Context, name string, state WebhookState) (WebhookState, error) {
	return c.commitWebhook(ctx, name, store.WriteAccess,
		store.NewConditionalWrite(webhookPrefix+name, state.Revision, clientv3.OpPut(webhookPrefix+name, store.EncodeValue(state))))
}

func (c *EventStore) commitWebhook(ctx context.Context, name string, mode store.AccessMode, writes ...clientv3.Op) (WebhookState, error) {
	result, err := c.etcd.CommitVerified(ctx, mode, append(writes, clientv3.OpGet(webhookPrefix+name))...)
	if err != nil {
		return WebhookState{}, fmt.Errorf("access the state of webhook %q: %w", name, err)
	}
	state, err := store.DecodeRead[WebhookState](result.Responses[len(writes)])
	state.Revision = store.GetModRevision(result.Responses[len(writes)])
	return state, err
}
