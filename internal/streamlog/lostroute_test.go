package streamlog

import (
	"net/http"
	"testing"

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
