package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func TestBroadcastThatStartsAfterRefusalsLosesNoLaterSegment(t *testing.T) {
	for refusalTime := 20 * time.Second; refusalTime < 40*time.Second; refusalTime += time.Second {
		synctest.Test(t, func(t *testing.T) {
			transport := &fakeTransport{nodes: map[string]fakeNode{
				"owner": newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, 3*time.Second),
			}}
			time.AfterFunc(refusalTime, func() { transport.setNode("owner", acknowledgeUpload) })
			publisher, err := NewPublisher(PublisherOptions{URLs: buildBaseURLs("owner"), Stream: "chess", Key: "secret", Transport: transport})
			if err != nil {
				t.Fatal(err)
			}
			hasStarted, completedAt := false, time.Now()
			for index := range 30 {
				completedAt = completedAt.Add(2 * time.Second)
				time.Sleep(time.Until(completedAt))
				_, err := publisher.PublishSegment(t.Context(), Segment{Body: []byte("video"), CompletedAt: completedAt})
				if hasStarted && err != nil {
					t.Errorf("after refusals for %v, segment %d of the running broadcast = %v, expected success", refusalTime, index, err)
				}
				hasStarted = hasStarted || err == nil
			}
			if !hasStarted {
				t.Errorf("no segment is saved after refusals for %v", refusalTime)
			}
		})
	}
}
