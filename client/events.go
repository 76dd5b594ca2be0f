package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

type (
	// Event is one element of the event feed, and the body of a webhook request. Its ID is the cursor that follows it.
	Event = api.Event
	// EventPage is a part of the event feed.
	EventPage = api.EventPage
)

// The values of Event.Type.
const (
	EventBroadcastStarted = api.EventBroadcastStarted
	EventBroadcastEnded   = api.EventBroadcastEnded
	EventFailover         = api.EventFailover
	EventRaidAnnounced    = api.EventRaidAnnounced
	EventRaidCanceled     = api.EventRaidCanceled
	EventTakenDown        = api.EventTakenDown
	EventFeedReset        = api.EventFeedReset
)

const (
	// CursorLatest selects the events that follow the first response of any directory node.
	CursorLatest = api.CursorLatest
	// EventReasonReplacement is the Event.Reason of the end and the start between which the stream stays live.
	EventReasonReplacement = api.EventReasonReplacement
	// ProblemCursorExpired is the Problem.Type for a cursor that is too old, or from before a restore.
	ProblemCursorExpired = api.ProblemCursorExpired

	eventRetryDelay = time.Second
	// latestHedgeDelay is short, because the caller misses the events that precede the response to CursorLatest.
	latestHedgeDelay = 20 * time.Millisecond
)

// ListEvents returns up to 1,000 events that follow the cursor after, or the oldest ones for "". It waits up to 2 s for one.
func (a *Admin) ListEvents(ctx context.Context, after string) (page EventPage, err error) {
	path := "/v1/admin/events?" + url.Values{api.QueryAfter: {after}}.Encode()
	if after == CursorLatest {
		return raceDocument[EventPage](ctx, a.documentCaller, path, latestHedgeDelay)
	}
	err = a.callEndpoint(ctx, http.MethodGet, path, &page)
	return page, err
}

// FollowEvents yields each event that follows the cursor after, once and in order. It waits through outages, and ends
// with an error that no retry can avoid: that of ctx, or a Problem such as ProblemCursorExpired. It stays with a node until that fails.
func (a *Admin) FollowEvents(ctx context.Context, after string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for cursor := after; ; {
			page, err := a.ListEvents(ctx, cursor)
			if err != nil {
				if isTransient(err) && ctx.Err() == nil && timing.SleepFor(ctx, eventRetryDelay) {
					continue
				}
				if ctx.Err() != nil {
					err = ctx.Err()
				}
				yield(Event{}, err)
				return
			}
			for _, event := range page.Events {
				if !yield(event, nil) {
					return
				}
			}
			cursor = page.Next
		}
	}
}
