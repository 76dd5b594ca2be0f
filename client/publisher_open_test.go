package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

func openPublisher(t *testing.T) (*Publisher, *fakeTransport) {
	t.Helper()
	publisher, transport := startPublisher(t, acknowledgeUpload)
	if err := publisher.OpenBroadcast(t.Context()); err != nil {
		t.Fatal(err)
	}
	return publisher, transport
}

func rejectWithType(problemType api.ProblemType) (*http.Response, error) {
	return buildResponse(func(writer http.ResponseWriter) {
		api.WriteError(writer, api.NewProblem(http.StatusConflict, problemType, "rejected"))
	})
}

func TestHeartbeatsEndWithAContextWhoseCauseIsAProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher, _ := openPublisher(t)
		ctx, cancel := context.WithCancelCause(t.Context())
		cause, broadcastID := api.NewProblem(http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted, "interrupted"), publisher.GetBroadcastID()
		err := publisher.SendHeartbeats(ctx, func() bool { cancel(cause); return true })
		if !errors.Is(err, cause) || publisher.GetBroadcastID() != broadcastID {
			t.Errorf("error = %v with the broadcast %s, expected the cause with %s", err, publisher.GetBroadcastID(), broadcastID)
		}
	})
}

// The heartbeat learns of the end and opens the next broadcast, while a request for the ended one is in flight.
func TestPublisherDoesNotTakeItsNextBroadcastForAnother(t *testing.T) {
	for name, sendRequest := range map[string]func(context.Context, *Publisher) error{
		"open": func(ctx context.Context, publisher *Publisher) error { return publisher.renewBroadcast(ctx) },
		"segment": func(ctx context.Context, publisher *Publisher) error {
			_, err := publisher.PublishSegment(ctx, Segment{Body: []byte("body")})
			return err
		},
		"part": func(ctx context.Context, publisher *Publisher) error {
			parts := make(chan Part, 1)
			parts <- Part{Segment: Segment{Body: []byte("body"), Duration: time.Second}, IsLast: true}
			close(parts)
			return publisher.PublishParts(ctx, parts, func(PartResult) {})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			publisher, transport := openPublisher(t)
			endedID := publisher.GetBroadcastID()
			var hasDelayedRequest atomic.Bool
			transport.setNode("owner", func(request *http.Request) (*http.Response, error) {
				switch {
				case !strings.Contains(request.URL.Path, endedID):
					return acknowledgeUpload(request)
				case hasDelayedRequest.Swap(true):
					return rejectWithType(api.ProblemBroadcastEnded)
				}
				timing.SleepFor(request.Context(), 10*time.Millisecond)
				return rejectWithType(api.ProblemBroadcastReplaced)
			})
			result := make(chan error)
			go func() { result <- sendRequest(t.Context(), publisher) }()
			synctest.Wait()
			if err := errors.Join(publisher.renewBroadcast(t.Context()), <-result, publisher.renewBroadcast(t.Context())); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
