package metadata_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// A client that does not run has no watch, as if its watches lagged without bound.
func TestAccessPolicyIsConfirmedOnlyOnceItIsApplied(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	writer := etcd.StartClient(t, newMember("writer"))
	requireSuccess(t, writer.TakeDownStream(t.Context(), "show", ownership.BuildTakedownRecord))
	options := etcd.NewOptions(t, newMember("lagging"))
	options.Position = writer.GetPosition()
	lagging, err := metadata.NewClient(options)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = lagging.Run(t.Context()) }) // With an ended context, it only closes the connections.

	requireSuccess(t, lagging.ConfirmAccessPolicy(t.Context()))
	if lagging.GetKeyTable().GetEntry("show").Takedown.Epoch == 0 {
		t.Error("the policy is confirmed without the takedown")
	}

	declaring := newMember("declaring")
	declaring.Privacy = cluster.PrivacySettings{DeclaredAt: 1, Patterns: "paid-*"}
	etcd.StartClient(t, declaring)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := lagging.ConfirmAccessPolicy(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("ConfirmAccessPolicy without the new private streams = %v, expected a timeout", err)
	}
}
