package api

import "time"

// RouteListEvents reads the event feed. It takes QueryAfter and QueryLimit.
const RouteListEvents = "GET /v1/admin/events"

// CursorLatest is the QueryAfter that selects only future events.
const CursorLatest = "latest"

// ProblemCursorExpired is the 410 of a cursor whose next event is no longer in the feed.
const ProblemCursorExpired ProblemType = "urn:bitlark:cursor-expired"

// EventType states what has happened to a stream.
type EventType string

// Event types.
const (
	EventBroadcastStarted EventType = "broadcast.started"
	EventBroadcastEnded   EventType = "broadcast.ended"
	// EventFailover is the replacement of a failed owner or backup during a broadcast.
	EventFailover      EventType = "broadcast.failover"
	EventRaidAnnounced EventType = "raid.announced"
	EventRaidCanceled  EventType = "raid.canceled"
	EventTakenDown     EventType = "stream.taken_down"
	// EventFeedReset is sent only to a webhook. It has no stream, and states that earlier events may be missing.
	EventFeedReset EventType = "feed.reset"
)

// Reasons of EventBroadcastStarted and EventBroadcastEnded.
const (
	// EventReasonReplacement marks the end and the start between which the stream stays live.
	EventReasonReplacement = "replacement"
	EventReasonTakedown    = "takedown"
)

// Event is one element of the feed, and the body of a webhook request.
type Event struct {
	// ID is unique, and is also the cursor that follows the event.
	ID     string    `json:"id,omitempty"`
	Type   EventType `json:"type"`
	Stream string    `json:"stream,omitempty"`
	// Time is by the clock of the node that has caused the event, so it need not ascend.
	Time time.Time `json:"time"`
	// Broadcast is the publisher's broadcast ID.
	Broadcast string `json:"broadcast,omitempty"`
	// Reason is an EventReason constant, or for EventFailover one of "failover", "restart" and "jump".
	Reason string `json:"reason,omitempty"`
	// Owner and Backup are the holders after an EventFailover.
	Owner  string `json:"owner,omitempty"`
	Backup string `json:"backup,omitempty"`
	// To and SwitchAt are those of the Raid of an EventRaidAnnounced.
	To       string    `json:"to,omitempty"`
	SwitchAt time.Time `json:"switch_at,omitzero"`
}

// EventPage is the body of RouteListEvents.
type EventPage struct {
	Events []Event `json:"events"`
	// Next is the QueryAfter of the next request, also if Events is empty.
	Next string `json:"next"`
}
