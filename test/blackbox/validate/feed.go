package validate

import (
	"slices"

	"bitlark.example/bitlark/test/blackbox/history"
)

// validateFeed checks the events of docs/integrate/events.md against each other, and against the confirmed takedowns and saves.
func (v *validator) validateFeed() {
	isListed, latestTypes := map[string]bool{}, map[string]string{}
	for _, event := range v.FeedEvents {
		e := &history.Exchange{Client: event.ID, Stream: event.Stream, StartedAt: event.ReadAt, FinishedAt: event.ReadAt}
		if event.Type == history.FeedReset {
			v.checkCondition(len(v.listFaults(0, event.ReadAt, history.ScopeCluster)) > 0, "events/false-reset", e, "etcd has not been restored")
			clear(latestTypes)
			continue
		}
		v.checkCondition(!isListed[event.ID], "events/repeated", e, "the feed has repeated this ID")
		if isListed[event.ID] = true; event.Type == "broadcast.started" || event.Type == "broadcast.ended" {
			v.checkCondition(latestTypes[event.Stream] != event.Type, "events/not-alternating", e, "%s follows itself", event.Type)
			latestTypes[event.Stream] = event.Type
		}
	}
	hasSaved := map[string]bool{}
	for _, e := range v.AccessEvents {
		if e.Kind == history.KindAdminCall && e.Route == history.RouteTakedown && isConfirmed(e) {
			v.validateEventExists(e, "stream.taken_down")
		} else if e.Route == history.RouteUpload && e.Status/100 == 2 && !hasSaved[e.Stream] {
			v.validateEventExists(e, "broadcast.started")
			hasSaved[e.Stream] = true
		}
	}
}

// validateEventExists excuses a missing event only if a restore has emptied the feed after its cause.
func (v *validator) validateEventExists(cause *history.AccessEvent, eventType string) {
	v.checkExcusable(
		slices.ContainsFunc(v.FeedEvents, func(event history.FeedEvent) bool { return event.Stream == cause.Stream && event.Type == eventType }),
		slices.ContainsFunc(v.FeedEvents, func(event history.FeedEvent) bool {
			return event.Type == history.FeedReset && event.ReadAt > cause.StartedAt
		}),
		"events/missing", &cause.Exchange, "the feed has no %s", eventType)
}
