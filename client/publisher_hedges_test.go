package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

func TestUselessHedgesHaveABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher, transport := startPublisher(t, nil)
		const uploadCount = 100
		for index := range uploadCount { // Every other upload is late at all nodes, as in an overload that comes in bursts.
			for _, host := range []string{"owner", "backup", "stopped", "d"} {
				transport.setNode(host, newSlowUploadNode(0, time.Duration(index%2)*1500*time.Millisecond))
			}
			if _, err := publishSegment(t, publisher); err != nil {
				t.Fatal(err)
			}
		}
		if hedgeCount := len(transport.requests) - uploadCount; hedgeCount > 2+uploadCount/10 {
			t.Errorf("%d hedges of %d uploads, expected at most %d", hedgeCount, uploadCount, 2+uploadCount/10)
		}
		transport.setNode("owner", acknowledgeUpload)
		transport.setNode("backup", acknowledgeUpload)
		for range 10 {
			_, _ = publishSegment(t, publisher)
		}
		transport.setNode("owner", hangRequest)
		if elapsed, err := publishSegment(t, publisher); err != nil || elapsed > maxUploadHedgeDelay {
			t.Errorf("failover after the overload = %v after %v, expected success within %v", err, elapsed, maxUploadHedgeDelay)
		}
	})
}

func TestLateRefusalsEndTheHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher, transport := startPublisher(t, nil)
		for _, host := range []string{"owner", "backup", "stopped", "d"} {
			transport.setNode(host, func(request *http.Request) (*http.Response, error) {
				if !timing.SleepFor(request.Context(), 4*time.Second) {
					return nil, request.Context().Err()
				}
				return newRejectingNode(http.StatusServiceUnavailable, api.ProblemUnavailable, 0)(request)
			})
		}
		startedAt := time.Now()
		for range 4 {
			_, _ = publishSegment(t, publisher)
		}
		if elapsed := time.Since(startedAt); len(transport.requests) > 3+int(elapsed/(4*time.Second)) {
			t.Errorf("%d requests in %v, expected one at a time after the first refusal", len(transport.requests), elapsed)
		}
	})
}

func TestRefusalForCapacityOutlastsItsSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refuse := newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, 30*time.Second)
		transport := &fakeTransport{nodes: map[string]fakeNode{"a": refuse, "b": refuse}}
		publisher, _ := NewPublisher(PublisherOptions{URLs: buildBaseURLs("a", "b"), Stream: "a", Key: "k", Transport: transport, MaxBacklog: 2 * time.Second})
		for startedAt := time.Now(); time.Since(startedAt) < 25*time.Second; {
			if _, err := publishSegment(t, publisher); !hasProblemType(err, api.ProblemNoCapacity) {
				t.Fatalf("PublishSegment = %v, expected the refusal", err)
			}
		}
		if len(transport.requests) != 2 {
			t.Errorf("requests = %v, expected one for each node", listAttempts(transport))
		}
		transport.setNode("b", acknowledgeUpload)
		time.Sleep(5 * time.Second)
		if _, err := publishSegment(t, publisher); err != nil {
			t.Errorf("PublishSegment after the retry hint = %v, expected success", err)
		}
	})
}

func TestPublisherLeavesASilentOwnerAfterALateRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher, transport := startPublisher(t, nil)
		publisher.options.MaxBacklog = uploadIdleTimeout // As with a full backlog.
		transport.setNode("owner", hangRequest)
		publisher.hedgeDelay = refusedUploadHedgeDelay // What a late refusal of the backup leaves.
		transport.setNode("backup", acknowledgeUpload)
		_, _ = publishSegment(t, publisher) // It may end before its hedge.
		if _, err := publishSegment(t, publisher); err != nil {
			t.Errorf("PublishSegment after the failover = %v, expected success", err)
		}
	})
}

func TestPublisherWithAFullBacklogGetsPastThreeSilentNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher, transport := startPublisher(t, nil)
		publisher.options.MaxBacklog = uploadIdleTimeout
		for _, host := range []string{"owner", "backup", "stopped"} {
			transport.setNode(host, hangRequest)
		}
		transport.setNode("d", acknowledgeUpload)
		publisher.hedgeDelay = slowUploadHedgeDelay
		_, _ = publishSegment(t, publisher)
		if _, err := publishSegment(t, publisher); err != nil {
			t.Errorf("second PublishSegment = %v after the requests %v, expected success", err, listAttempts(transport))
		}
	})
}

func TestFailoverIsInTimeAfterTwoShortStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher, transport := startPublisher(t, nil)
		for _, delay := range []time.Duration{1800 * time.Millisecond, 0, 1800 * time.Millisecond, 0} {
			for _, host := range []string{"owner", "backup", "stopped", "d"} {
				transport.setNode(host, newSlowUploadNode(0, delay))
			}
			_, _ = publishSegment(t, publisher)
		}
		transport.setNode("owner", hangRequest)
		if elapsed, err := publishSegment(t, publisher); err != nil || elapsed >= 3*time.Second {
			t.Errorf("failover = %v after %v, expected success within 3s", err, elapsed)
		}
	})
}
