package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// startWebhookReceiver returns the directory flags of a receiver that refuses every 50th request, and the events that it accepts.
func startWebhookReceiver(t *testing.T) (flags []string, received *eventLog[client.Event]) {
	const secret = "whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIz"
	secretPath := filepath.Join(t.TempDir(), "webhook-secret")
	verifier, err := standardwebhooks.NewWebhook(secret)
	if err := errors.Join(err, os.WriteFile(secretPath, []byte(secret+"\r\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	var requestCount atomic.Int64
	received = new(eventLog[client.Event])
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || requestCount.Add(1)%50 == 0 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		var event client.Event
		if err := errors.Join(verifier.Verify(body, request.Header), json.Unmarshal(body, &event)); err != nil {
			t.Errorf("webhook request %s: %v", body, err)
		}
		received.appendEvent(event)
	}))
	t.Cleanup(receiver.Close)
	return []string{"--webhook-urls=" + receiver.URL + "/hook", "--webhook-secret-file=" + secretPath}, received
}

func describeEvent(event client.Event) string {
	return strings.Join(strings.Fields(fmt.Sprint(event.Type, " ", event.Broadcast, " ", event.Reason, " ", event.To)), " ")
}

// validateEventHistory compares the events of each stream of expected with its descriptions. It ignores the failovers of a
// stream that expects none, because a busy machine can cause one.
func validateEventHistory(events []client.Event, expected map[string][]string) (err error) {
	actual, seenIDs := make(map[string][]string), make(map[string]bool)
	for _, event := range events {
		if seenIDs[event.ID] {
			return fmt.Errorf("two events have the ID %q", event.ID)
		}
		description, earlier := describeEvent(event), actual[event.Stream]
		if seenIDs[event.ID] = true; event.Type != client.EventFailover || slices.Contains(expected[event.Stream], description) && !slices.Contains(earlier, description) {
			actual[event.Stream] = append(earlier, description)
		}
	}
	for stream, descriptions := range expected {
		if !slices.Equal(actual[stream], descriptions) {
			err = errors.Join(err, fmt.Errorf("events of stream %q = %q, expected %q", stream, actual[stream], descriptions))
		}
	}
	return err
}

func TestEventHistoryValidatorRejectsViolations(t *testing.T) {
	start, end := client.Event{ID: "1", Stream: "s", Type: client.EventBroadcastStarted}, client.Event{ID: "2", Stream: "s", Type: client.EventBroadcastEnded}
	secondEnd, endWithSameID := end, end
	secondEnd.ID, endWithSameID.ID = "3", start.ID
	for index, events := range [][]client.Event{{start, end}, {start}, {end, start}, {start, end, secondEnd}, {start, endWithSameID}} {
		if err := validateEventHistory(events, map[string][]string{"s": {"broadcast.started", "broadcast.ended"}}); (err == nil) != (index == 0) {
			t.Errorf("validation of history %d = %v, expected an error for all but the first", index, err)
		}
	}
}

// repeatBroadcasts starts and ends broadcasts of stream at baseURL, and logs the events that each must have. stop completes the current one.
func repeatBroadcasts(t *testing.T, baseURL, stream, key string) (expected *eventLog[string], stop func()) {
	expected = new(eventLog[string])
	return expected, peertest.StartService(t, func(ctx context.Context) error {
		for index := 0; timing.SleepFor(ctx, 200*time.Millisecond); index++ {
			broadcastURL := fmt.Sprintf("%s/v1/streams/%s/broadcasts/b%d", baseURL, stream, index)
			for _, request := range [][]string{{http.MethodPut, "/segments/0", "content", "broadcast.started"}, {http.MethodDelete, "", "", "broadcast.ended"}} {
				for {
					status, body, err := requestStatus(t.Context(), request[0], broadcastURL+request[1], key, []byte(request[2]))
					if err == nil && status < http.StatusMultipleChoices {
						break
					} else if err == nil && status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests {
						return fmt.Errorf("%s %s = %d %s", request[0], broadcastURL, status, body)
					} else if !timing.SleepFor(t.Context(), 100*time.Millisecond) {
						return nil
					}
				}
				expected.appendEvent(fmt.Sprint(request[3], " b", index))
			}
		}
		return nil
	})
}

// findNodeByMetric returns the element of nodes with the highest metric, once that is positive.
func findNodeByMetric(t *testing.T, nodes []devcluster.Node, metric string) (id string) {
	t.Helper()
	testwait.WaitUntil(t, progressTimeout, func() error {
		var highest float64
		for _, node := range nodes {
			if value := readNodeMetric(t, node, metric); value > highest {
				id, highest = node.ID, value
			}
		}
		if id == "" {
			return fmt.Errorf("no node has a positive %s", metric)
		}
		return nil
	})
	return id
}

func TestEventFeedMatchesTheHistoryThroughKills(t *testing.T) {
	t.Parallel()
	flags, pushed := startWebhookReceiver(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3, DirectoriesPerRegion: 2, DirectoryFlags: flags})
	endpoints := c.GetFlag(etcdID, "client-url")
	for _, id := range []string{"metadata-1", "metadata-2"} {
		addEtcdMember(t, c, id)
		endpoints += "," + c.GetFlag(id, "client-url")
	}
	pushed.waitForCount(t, 1)
	restartWithEtcdEndpoints(c, endpoints)
	var followed eventLog[client.Event]
	stopFollower := peertest.StartService(t, func(ctx context.Context) error {
		for event, err := range c.Admin.FollowEvents(ctx, "") {
			if err == nil {
				followed.appendEvent(event)
			} else if ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
	running, directoryIDs := startBroadcast(t, c, "running", broadcastOptions{}), c.ListIDs(cluster.RoleDirectory)
	histories, stops := make(map[string]*eventLog[string]), []func(){}
	for index := range 6 {
		stream := fmt.Sprint("stream-", index)
		history, stop := repeatBroadcasts(t, c.GetNode(fmt.Sprint("server-0-", index%3)).URL, stream, c.CreateKey(stream))
		histories[stream], stops = history, append(stops, stop)
	}
	waitForBroadcasts := func() { histories["stream-0"].waitForMore(t, 3) }
	for _, leader := range []struct {
		role   cluster.Role
		metric string
	}{{cluster.RoleDirectory, "bitlark_events_sequenced_total"}, {cluster.RoleMetadata, "etcd_server_is_leader"}} {
		followed.waitForMore(t, 10)
		id := findNodeByMetric(t, c.ListNodes(leader.role, cluster.AllRegions), leader.metric)
		c.KillNode(id)
		waitForBroadcasts()
		followed.waitForMore(t, 10)
		c.RestartNodes(id)
	}
	for _, id := range directoryIDs { // These events stay in the outbox until a directory node returns.
		c.KillNode(id)
	}
	waitForBroadcasts()
	c.RestartNodes(directoryIDs...)
	expected := make(map[string][]string)
	for _, stop := range stops {
		stop()
	}
	for stream, history := range histories {
		expected[stream] = history.listEvents()
	}

	c.KillNode(c.GetStream("running").Owner)
	running.waitForMore(t, 3)
	running.Stop()
	target := startBroadcast(t, c, "target", broadcastOptions{})
	c.RunCommand("announce-raid", "running", "target", "--delay=5m")
	c.RunCommand("cancel-raid", "running")
	// Its confirmation may await the killed server, which does not delay its events.
	takedown := peertest.StartService(t, func(ctx context.Context) error { _ = c.Admin.TakeDownStream(ctx, "running"); return nil })
	defer takedown()
	id := running.Publisher.GetBroadcastID()
	expected["target"] = []string{"broadcast.started " + target.Publisher.GetBroadcastID()}
	expected["running"] = []string{
		"broadcast.started " + id, "broadcast.failover " + id + " failover", "raid.announced target", "raid.canceled", "broadcast.ended " + id + " takedown", "stream.taken_down",
	}
	testwait.WaitUntil(t, progressTimeout, func() error { return validateEventHistory(followed.listEvents(), expected) })
	stopFollower()
	events, printed := followed.listEvents(), strings.Split(c.RunCommand("events"), "\n")
	eventsByID := make(map[string]client.Event)
	for index, event := range events {
		if encoded, _ := json.Marshal(event); index >= len(printed) || printed[index] != string(encoded) {
			t.Fatalf("line %d of the %d lines of bitlark events is not %s", index, len(printed), encoded)
		}
		eventsByID[event.ID] = event
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		var firstDeliveries []client.Event
		for _, event := range pushed.listEvents() {
			if known, isKnown := eventsByID[event.ID]; isKnown && known != event {
				t.Fatalf("the webhook has received %+v, expected the feed's %+v", event, known)
			}
			if event.Type != client.EventFeedReset && !slices.Contains(firstDeliveries, event) {
				firstDeliveries = append(firstDeliveries, event)
			}
		}
		return validateEventHistory(firstDeliveries, expected)
	})
	t.Logf("%d events, %d webhook deliveries", len(events), len(pushed.listEvents()))
	c.CheckCommandFails("before a restore", "events", "--after=000000000000-1")
	waitForStatus(t, http.StatusUnauthorized, http.MethodGet, c.DirectoryURLs[0]+"/v1/admin/events", "", "")
}
