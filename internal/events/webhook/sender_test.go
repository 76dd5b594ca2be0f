package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

var testSecrets = [][]byte{[]byte("whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIz"), []byte("YWJjZGVmZ2hpamtsbW5vcHFyc3R1dnd4")}

// fakeCluster is the store, the feed and the receiver. A cursor is an index of events.
type fakeCluster struct {
	t      *testing.T
	signer Signer

	mu         sync.Mutex
	members    []cluster.Member
	state      metadata.WebhookState
	events     []api.Event
	firstIndex int
	// statuses has the answer to each event ID that is refused.
	statuses      map[string]int
	acknowledged  []string
	requestCounts map[string]int
	// lacksEtcd cannot read the state, and lacksRoute cannot reach the receiver.
	lacksEtcd, lacksRoute cluster.NodeID
}

// fakeNode is the view of one node.
type fakeNode struct {
	*fakeCluster
	id cluster.NodeID
}

func (n fakeNode) checkFault(affected *cluster.NodeID) (err error) {
	n.applyUpdate(func() {
		if *affected == n.id {
			err = errors.New("injected failure")
		}
	})
	return err
}

func (n fakeNode) GetWebhook(ctx context.Context, name string) (metadata.WebhookState, error) {
	state, _ := n.fakeCluster.GetWebhook(ctx, name)
	return state, n.checkFault(&n.lacksEtcd)
}

func (n fakeNode) SwapWebhook(ctx context.Context, name string, state metadata.WebhookState) (metadata.WebhookState, error) {
	if err := n.checkFault(&n.lacksEtcd); err != nil {
		return metadata.WebhookState{}, err
	}
	return n.fakeCluster.SwapWebhook(ctx, name, state)
}

func (n fakeNode) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := n.checkFault(&n.lacksRoute); err != nil {
		return nil, err
	}
	return n.fakeCluster.RoundTrip(request)
}

func newFakeCluster(t *testing.T) *fakeCluster {
	signer, err := NewSigner(testSecrets)
	if err != nil {
		t.Fatal(err)
	}
	return &fakeCluster{t: t, signer: signer, statuses: make(map[string]int), requestCounts: make(map[string]int)}
}

func (c *fakeCluster) applyUpdate(update func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	update()
}

func (c *fakeCluster) GetRoster() (roster *cluster.Roster) {
	c.applyUpdate(func() { roster = cluster.NewRoster(slices.Clone(c.members)) })
	return roster
}

func (c *fakeCluster) GetWebhook(context.Context, string) (state metadata.WebhookState, _ error) {
	c.applyUpdate(func() { state = c.state })
	return state, nil
}

func (c *fakeCluster) SwapWebhook(_ context.Context, _ string, state metadata.WebhookState) (metadata.WebhookState, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if state.Revision == c.state.Revision {
		c.state = state
		c.state.Revision++
	}
	return c.state, nil
}

func (c *fakeCluster) waitForEvents(ctx context.Context, after string, _ int) (api.EventPage, error) {
	if !timing.SleepFor(ctx, 100*time.Millisecond) {
		return api.EventPage{}, ctx.Err()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	index, err := strconv.Atoi(after)
	if err != nil {
		index = len(c.events)
	}
	if index < c.firstIndex {
		return api.EventPage{}, api.NewProblem(http.StatusGone, api.ProblemCursorExpired, "too old")
	}
	return api.EventPage{Events: slices.Clone(c.events[index:]), Next: strconv.Itoa(len(c.events))}, nil
}

func (c *fakeCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	var event api.Event
	if err := json.Unmarshal(body, &event); err != nil || event.ID != request.Header.Get("Webhook-Id") {
		c.t.Errorf("body %s with the headers %v, expected an event with the ID of the header", body, request.Header)
	}
	for index, verifier := range c.signer {
		if err := verifier.Verify(body, request.Header); err != nil {
			c.t.Errorf("verification with secret %d: %v", index, err)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.requestCounts[event.ID]++
	recorder := httptest.NewRecorder()
	if status := c.statuses[event.ID]; status != 0 {
		recorder.WriteHeader(status)
	} else {
		c.acknowledged = append(c.acknowledged, event.ID)
	}
	return recorder.Result(), nil
}

func (c *fakeCluster) startSender(id cluster.NodeID) (sender *Sender, stop func()) {
	c.applyUpdate(func() { c.members = append(c.members, cluster.Member{ID: id, Live: true}) })
	sender = NewSender(Options{
		Self: metadata.Holder{ID: id}, URL: "http://receiver/hook", Signer: c.signer, Transport: fakeNode{c, id}, Store: fakeNode{c, id},
		WaitForEvents: c.waitForEvents,
		Logger:        slog.New(slog.DiscardHandler), Metrics: NewMetrics(prometheus.NewRegistry()),
	})
	ctx, stop := context.WithCancel(c.t.Context())
	go func() { _ = sender.Run(ctx) }()
	time.Sleep(time.Second)
	return sender, stop
}

// appendEvents takes IDs whose first letter is the stream.
func (c *fakeCluster) appendEvents(ids ...string) {
	c.applyUpdate(func() {
		for _, id := range ids {
			c.events = append(c.events, api.Event{ID: id, Stream: id[:1], Time: time.Now()})
		}
	})
}

func (c *fakeCluster) checkAcknowledgedAfter(delay time.Duration, expected ...string) {
	c.t.Helper()
	time.Sleep(delay)
	c.mu.Lock()
	defer c.mu.Unlock()
	if fmt.Sprint(c.acknowledged) != fmt.Sprint(expected) {
		c.t.Errorf("newly acknowledged events = %v, expected %v", c.acknowledged, expected)
	}
	c.acknowledged = nil
}

func TestRefusedEventIsRepeatedBeforeLaterOnesOfItsStream(t *testing.T) {
	for _, status := range []int{http.StatusFound, http.StatusBadRequest, http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			c := newFakeCluster(t)
			c.statuses["a1"] = status
			c.appendEvents("x0")
			sender, _ := c.startSender("first")
			c.checkAcknowledgedAfter(0, "1-reset")
			appendedAt := time.Now()
			c.appendEvents("a1", "b1", "a2", "b2")
			c.checkAcknowledgedAfter(time.Hour, "b1", "b2")
			if actual := testutil.ToFloat64(sender.metrics.pendingSince); actual != float64(appendedAt.Unix()) {
				t.Errorf("pending_since_seconds = %v, expected %d", actual, appendedAt.Unix())
			}
			c.applyUpdate(func() {
				if clear(c.statuses); c.requestCounts["a1"] < 60 || c.requestCounts["a1"] > 130 {
					t.Errorf("%d requests in an hour, expected one every 30 to 60 s", c.requestCounts["a1"])
				}
			})
			c.checkAcknowledgedAfter(maxRetryDelay, "a1", "a2")
			if actual := testutil.ToFloat64(sender.metrics.pendingSince); actual != 0 {
				t.Errorf("pending_since_seconds = %v after the delivery, expected 0", actual)
			}
		})
	}
}

func TestStandbyResumesAtTheStoredCursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.statuses["a3"] = http.StatusInternalServerError
		_, stop := c.startSender("first")
		c.startSender("second")
		c.appendEvents("a1")
		c.checkAcknowledgedAfter(time.Second, "0-reset", "a1")
		c.appendEvents("a2", "a3")
		c.checkAcknowledgedAfter(time.Second, "a2")
		stop()
		c.applyUpdate(func() { clear(c.statuses) })
		c.checkAcknowledgedAfter(time.Minute)
		c.applyUpdate(func() { c.members[0].Live = false })
		c.checkAcknowledgedAfter(2*time.Second, "a2", "a3")
	})
}

func TestReplacedSenderStopsItsRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.statuses["a1"] = http.StatusInternalServerError
		replaced, _ := c.startSender("first")
		c.startSender("second")
		c.appendEvents("a1")
		time.Sleep(time.Second)
		c.applyUpdate(func() { c.members[0].Live = false })
		time.Sleep(3 * maxRetryDelay)
		if actual := testutil.ToFloat64(replaced.metrics.pendingSince); actual != 0 {
			t.Errorf("pending_since_seconds of the replaced sender = %v, expected 0", actual)
		}
		c.applyUpdate(func() { clear(c.statuses) })
		c.checkAcknowledgedAfter(2*maxRetryDelay, "0-reset", "a1")
	})
}

func TestExpiredCursorCausesAReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.startSender("first")
		c.applyUpdate(func() { c.events, c.firstIndex = make([]api.Event, 5), 3 })
		c.checkAcknowledgedAfter(time.Second, "0-reset", "5-reset")
		c.appendEvents("a1")
		c.checkAcknowledgedAfter(time.Second, "a1")
	})
}

func TestStandbyReplacesASenderWithoutARoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.startSender("first")
		c.startSender("second")
		c.applyUpdate(func() { c.lacksRoute = "first" })
		c.appendEvents("a1", "a2")
		c.checkAcknowledgedAfter(12*time.Second, "0-reset", "a1", "a1", "a2")
		c.applyUpdate(func() { c.lacksRoute = "" })
		c.checkAcknowledgedAfter(time.Hour)
	})
}

func TestEventThatTheReceiverRefusesCausesNoTakeover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.statuses["a2"] = http.StatusInternalServerError
		c.startSender("first")
		c.startSender("second")
		c.appendEvents("a1", "a2")
		c.checkAcknowledgedAfter(time.Hour, "0-reset", "a1")
	})
}

func TestSenderWithoutEtcdSendsNoEventAfterTheResetOfARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.statuses["a1"] = http.StatusInternalServerError
		c.startSender("first")
		c.startSender("second")
		c.appendEvents("a1")
		time.Sleep(time.Second)
		c.applyUpdate(func() { c.lacksEtcd, c.members[0].Live, c.state = "first", false, metadata.WebhookState{} })
		c.checkAcknowledgedAfter(4*time.Second, "0-reset", "1-reset")
		c.applyUpdate(func() { clear(c.statuses) })
		c.checkAcknowledgedAfter(time.Hour)
		c.applyUpdate(func() { c.lacksEtcd = "" })
		c.checkAcknowledgedAfter(time.Hour)
	})
}

// A rate limit refuses an event of the sender, and may accept the single request of a standby.
func TestStatusFromTheReceiverIsNotOfferedToStandbys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.statuses["a1"] = http.StatusTooManyRequests
		c.startSender("first")
		c.appendEvents("a1")
		time.Sleep(time.Minute)
		c.applyUpdate(func() {
			if c.state.FailingEvent != "" {
				t.Errorf("failing event = %s, expected none", c.state.FailingEvent)
			}
		})
	})
}
