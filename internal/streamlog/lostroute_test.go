package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/logpb"
)

func TestRouteThatTheMetadataStoreHasLostIsForgotten(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 3, 1).servers[0]
		server.routes.mergeRoute(testStream, &logpb.Route{Epoch: 5, Owner: "lost-owner", Backup: "lost-backup"})
		server.serveRequest(newUpload("a", 0, makeBody("a", 0))) // It waits for the lost owner.
		server.expectSaved(t, "a", 0, http.StatusCreated, 1)
	})
}

func TestListingForgetsARouteThatTheMetadataStoreHasLost(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 1)
		c.servers[0].publishSegments(t, 0, 0)
		bystander := c.getBystander()
		bystander.routes.mergeRoute(testStream, &logpb.Route{Epoch: 5, Owner: "lost-owner", Backup: "lost-backup"})
		if _, err := bystander.ListWindow(t.Context(), testStream); err != nil {
			t.Errorf("listing = %v, expected success", err)
		}
	})
}

func TestLostRouteWithoutHoldersMakesNoRunningBroadcastAStart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 1)
		c.servers[0].publishSegments(t, 0, 0)
		bystander := c.getBystander()
		bystander.routes.mergeRoute(testStream, &logpb.Route{Epoch: 5})
		bystander.overload.limitedSince.Store(new(time.Now()))
		if _, _, err := bystander.admitStart(t.Context(), &logpb.SubmitRequest{Stream: testStream}, false); err != nil {
			t.Errorf("admission at an overloaded server = %v, expected nil", err)
		}
	})
}
