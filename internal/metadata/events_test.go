package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func startOutbox(t testing.TB, client *metadata.Client) *metadata.Outbox {
	outbox := client.NewOutbox()
	peertest.StartService(t, func(ctx context.Context) error { outbox.FollowChanges(ctx); return nil })
	return outbox
}

func readAllEvents(t testing.TB, client *metadata.Client, cursor string) (events []api.Event) {
	t.Helper()
	for {
		page, err := client.ReadEvents(t.Context(), cursor, 300)
		if err != nil {
			t.Fatal(err)
		}
		if len(page.Events) == 0 {
			return events
		}
		events, cursor = append(events, page.Events...), page.Next
	}
}

// sequenceUntil sequences outbox until the feed has an event of lastStream.
func sequenceUntil(t *testing.T, client *metadata.Client, outbox *metadata.Outbox, now time.Time, lastStream string) (events []api.Event) {
	t.Helper()
	requireSuccess(t, listStreamCommands()["raid"](t.Context(), client, lastStream))
	testwait.WaitUntil(t, time.Minute, func() error {
		_, err := outbox.SequenceEvents(t.Context(), now)
		if events = readAllEvents(t, client, ""); len(events) == 0 || events[len(events)-1].Stream != lastStream {
			return errors.Join(err, fmt.Errorf("the feed of %d events lacks stream %q", len(events), lastStream))
		}
		return nil
	})
	return events[:len(events)-1]
}

// toggleStreams starts or ends the broadcasts of streamCount streams, roundCount times.
func toggleStreams(t testing.TB, client *metadata.Client, streamCount, roundCount int) {
	var streams sync.WaitGroup
	for index := range streamCount {
		streams.Go(func() {
			record, err := client.GetStream(t.Context(), fmt.Sprint("stream-", index))
			for round := 0; round < roundCount && err == nil; round++ {
				record.Live, record.BroadcastID = !record.Live, fmt.Sprint(round/2)
				record, _, err = client.SwapStream(t.Context(), record, metadata.SwapOptions{})
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	streams.Wait()
}

func writeEvents(t *testing.T, h *replayHarness, client *metadata.Client) {
	outbox := startOutbox(t, client)
	toggleStreams(t, client, 64, 2)
	h.checkReplay("starts and ends")
	sequenceUntil(t, client, outbox, time.Now(), "last")
	h.checkReplay("the sequencing of events")
	requireSuccess(t, client.TrimEvents(t.Context(), time.Now().Add(2*metadata.EventRetention)))
	h.checkReplay("the deletion of events")
	var state metadata.WebhookState
	for _, state.Cursor = range []string{"first", "second"} {
		var err error
		state, err = client.SwapWebhook(t.Context(), "name", state)
		requireSuccess(t, err)
		h.checkReplay("a swap of a webhook")
	}
}

func TestEachChangeOfAStreamHasItsEvents(t *testing.T) {
	t.Parallel()
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a"))
	type record = metadata.StreamRecord
	var options metadata.SwapOptions
	var expected []string
	for _, step := range []struct {
		command  string
		update   func(*record)
		expected string
	}{
		{"", func(r *record) { r.Live, r.AwaitsSegment, r.BroadcastID = true, true, "one" }, ""},
		{"", func(*record) { options.FailoverReason = "failover" }, ""},
		{"", func(r *record) { r.AwaitsSegment = false }, "broadcast.started one "},
		{"", func(r *record) { r.ReservedLimit++ }, ""},
		{"", func(*record) { options.FailoverReason = "failover" }, "broadcast.failover one failover"},
		{"", func(r *record) { r.BroadcastID, options.FailoverReason = "", "jump" }, "broadcast.failover one jump"},
		{"", func(r *record) { r.BroadcastID = "two" }, "broadcast.ended one replacement,broadcast.started two replacement"},
		{"cancel", nil, ""},
		{"raid", nil, "raid.announced  "},
		{"cancel", nil, "raid.canceled  "},
		{"", func(r *record) { r.Live, r.BroadcastID = false, "" }, "broadcast.ended two "},
		{"", func(*record) { options.FailoverReason = "restart" }, ""},
		{"", func(r *record) { r.Retired = true }, ""},
		// This record does not know under which key it is stored, so its first transaction conflicts.
		{"", func(r *record) { *r = record{Stream: "s", Revision: r.Revision, Live: true, BroadcastID: "three"} }, "broadcast.started three "},
		{"raid", nil, "raid.announced  "},
		{"takedown", nil, "raid.canceled  ,broadcast.ended three takedown,stream.taken_down  "},
		{"takedown", nil, "stream.taken_down  "},
	} {
		if step.expected != "" {
			expected = append(expected, strings.Split(step.expected, ",")...)
		}
		if step.command != "" {
			requireSuccess(t, listStreamCommands()[step.command](t.Context(), client, "s"))
			continue
		}
		current, err := client.GetStream(t.Context(), "s")
		requireSuccess(t, err)
		options = metadata.SwapOptions{}
		step.update(&current)
		swapWithOptions(t, client, current, options)
		if _, swapped, err := client.SwapStream(t.Context(), current, options); swapped || err != nil {
			t.Fatalf("swap at an outdated revision = %v, %v, expected a conflict", swapped, err)
		}
	}
	var actual []string
	for _, event := range sequenceUntil(t, client, startOutbox(t, client), time.Now(), "last") {
		actual = append(actual, fmt.Sprint(event.Type, " ", event.Broadcast, " ", event.Reason))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("events = %q, expected %q", actual, expected)
	}
}

func TestConcurrentSequencersKeepEachEventOnceAndInOrder(t *testing.T) {
	t.Parallel()
	const streamCount, roundCount = 200, 12
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a"))
	toggleStreams(t, client, streamCount, roundCount/2) // The sequencers list a backlog of over one batch, and watch the rest.
	for range 3 {
		outbox := startOutbox(t, client)
		peertest.StartService(t, func(ctx context.Context) error {
			for ctx.Err() == nil {
				if _, err := outbox.SequenceEvents(ctx, time.Now()); err != nil && ctx.Err() == nil {
					return err
				}
				select {
				case <-outbox.Changed:
				case <-ctx.Done():
				}
			}
			return nil
		})
	}
	toggleStreams(t, client, streamCount, roundCount/2)
	events := sequenceUntil(t, client, startOutbox(t, client), time.Now(), "last")
	counts := make(map[string]int)
	for _, event := range events {
		round := counts[event.Stream] % (roundCount / 2)
		expectedType := []api.EventType{api.EventBroadcastStarted, api.EventBroadcastEnded}[round%2]
		if counts[event.Stream]++; event.Type != expectedType || event.Broadcast != fmt.Sprint(round/2) {
			t.Fatalf("event %d of its stream = %+v, expected %s of broadcast %d", counts[event.Stream], event, expectedType, round/2)
		}
	}
	if len(events) != streamCount*roundCount {
		t.Fatalf("the feed has %d events, expected %d", len(events), streamCount*roundCount)
	}
	for _, index := range []int{0, 126, 127, 128, 1000} {
		if actual := readAllEvents(t, client, events[index].ID); !slices.Equal(actual[:len(actual)-1], events[index+1:]) {
			t.Errorf("the events after index %d differ from those of the first read", index)
		}
	}
}

func checkCursorProblem(t *testing.T, client *metadata.Client, cursor string, expectedStatus int, expectedDetail string) {
	t.Helper()
	_, err := client.ReadEvents(t.Context(), cursor, 1)
	if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Status != expectedStatus || !strings.Contains(problem.Detail, expectedDetail) {
		t.Errorf("read after %q = %v, expected %d with %q", cursor, err, expectedStatus, expectedDetail)
	}
}

func TestEventsStayForADayAndUntilARestore(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	client, now := etcd.StartClient(t, newMember("a")), time.Now()
	outbox := startOutbox(t, client)
	toggleStreams(t, client, 150, 2)
	sequenceUntil(t, client, outbox, now, "first-day")
	events := sequenceUntil(t, client, outbox, now.Add(time.Hour), "second-day")
	for _, step := range []struct {
		age           time.Duration
		expectedIndex int
	}{{metadata.EventRetention, 0}, {metadata.EventRetention + time.Second, 256}, {10 * metadata.EventRetention, 256}} {
		requireSuccess(t, client.TrimEvents(t.Context(), now.Add(step.age)))
		if actual := readAllEvents(t, client, "")[0]; actual != events[step.expectedIndex] {
			t.Errorf("oldest event after %v = %+v, expected %+v", step.age, actual, events[step.expectedIndex])
		}
	}
	if actual := readAllEvents(t, client, events[255].ID)[0]; actual != events[256] {
		t.Errorf("event after the last deleted one = %+v, expected %+v", actual, events[256])
	}
	checkCursorProblem(t, client, events[254].ID, http.StatusGone, "too old")
	checkCursorProblem(t, client, events[299].ID+"0", http.StatusGone, "restore")
	for _, malformed := range []string{"7", "-", "x-1", events[0].ID + " ", events[0].ID + strings.Repeat("9", 30)} {
		checkCursorProblem(t, client, malformed, http.StatusBadRequest, "expected the value of next")
	}
}

func TestRestoreEmptiesTheFeedAndExpiresItsCursors(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	client, stop := h.startNode("a", metadata.Position{})
	toggleStreams(t, client, 1, 1)
	cursor := sequenceUntil(t, client, startOutbox(t, client), time.Now(), "last")[0].ID
	toggleStreams(t, client, 1, 1)
	stop()
	backup, err := h.maintenance.CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	_, err = h.maintenance.RestoreBackup(t.Context(), time.Now(), backup)
	requireSuccess(t, err)
	client, _ = h.startNode("a", metadata.Position{})
	if events := sequenceUntil(t, client, startOutbox(t, client), time.Now(), "last"); len(events) > 0 {
		t.Errorf("the feed has the events %+v from before the restore, expected none", events)
	}
	checkCursorProblem(t, client, cursor, http.StatusGone, "restore")
}
