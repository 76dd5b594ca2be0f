package traffic

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// feedDrainTime is how long after the load the feed is still read. It exceeds the delay of an event when several directory nodes fail.
const feedDrainTime = 13 * time.Second

// followFeed reads the event feed at random directory nodes. After a 410 it starts again at the oldest event.
func (l *Load) followFeed(ctx context.Context) {
	readContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), l.options.Duration+feedDrainTime)
	defer cancel()
	for query := ""; WaitForDuration(readContext, time.Second/2); {
		var page struct {
			Events []history.FeedEvent
			Next   string
		}
		read := history.AccessEvent{Exchange: history.Exchange{Kind: history.KindFeedRead}}
		result := l.sendAccessRequest(readContext, read, http.MethodGet, l.orderDirectoryURLs("")[0]+"/v1/admin/events"+query, l.cluster.AdminToken, "")
		if result.HasStatus(http.StatusGone) {
			query, page.Events = "", []history.FeedEvent{{Type: history.FeedReset}}
		} else if result.HasStatus(http.StatusOK) && json.Unmarshal(result.body, &page) == nil {
			query = "?after=" + page.Next
		}
		for _, event := range page.Events {
			event.ReadAt = result.FinishedAt
			l.feedEvents = append(l.feedEvents, event)
		}
	}
}
