package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"sync"
	"time"

	"bitlark.example/bitlark/client"
)

const (
	// subscriberQueueSize bounds the notices that wait for one browser. A slower one misses further notices.
	subscriberQueueSize = 64
	writeTimeout        = 10 * time.Second
)

// noticeHub reads the feed once for all browsers, and sends them its starts and ends as server-sent events.
type noticeHub struct {
	mu          sync.Mutex // Guards subscribers.
	subscribers map[chan client.Event]struct{}
}

func (h *noticeHub) followFeed(admin *client.Admin, cursor string) {
	for ; ; cursor = client.CursorLatest {
		for event, err := range admin.FollowEvents(context.Background(), cursor) {
			if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Type == client.ProblemCursorExpired {
				log.Print(err) // This site keeps no state that the missed events would have changed.
			} else if err != nil {
				log.Fatal(err)
			} else if (event.Type == client.EventBroadcastStarted || event.Type == client.EventBroadcastEnded) && event.Reason != client.EventReasonReplacement {
				h.publishEvent(event) // In a replacement, an encoder has reconnected and the stream has stayed live.
			}
		}
	}
}

func (h *noticeHub) publishEvent(event client.Event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for subscriber := range h.subscribers {
		select {
		case subscriber <- event:
		default:
		}
	}
}

// ServeHTTP sends notices until the browser leaves.
func (h *noticeHub) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	events := make(chan client.Event, subscriberQueueSize)
	h.mu.Lock()
	h.subscribers[events] = struct{}{}
	h.mu.Unlock()
	defer func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.subscribers, events)
	}()
	writer.Header().Set("Content-Type", "text/event-stream")
	for controller := http.NewResponseController(writer); controller.Flush() == nil; {
		select {
		case <-request.Context().Done():
			return
		case event := <-events:
			_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout)) // Flush reports a broken connection.
			fmt.Fprintf(writer, "event: %s\ndata: %s\n\n", event.Type, event.Stream)
		}
	}
}
