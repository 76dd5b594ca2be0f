package metadata_test

import (
	"errors"
	"testing"

	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

func TestNoEpochFollowsATakedownWithoutANewKey(t *testing.T) {
	t.Parallel()
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a"))
	previous := swapRecord(t, client, metadata.StreamRecord{Stream: "s", Live: true, Epoch: 1, FirstNumber: 1, Ceiling: 1000})
	if err := client.TakeDownStream(t.Context(), "s", ownership.BuildTakedownRecord); err != nil {
		t.Fatal(err)
	}
	record, isSwapped, err := client.SwapStream(t.Context(), previous)
	if err != nil || isSwapped || !record.Retired || record.FirstNumber != 1001 {
		t.Fatalf("swap by the former owner = %+v, %t, %v; expected a conflict with a retired record above the ceiling", record, isSwapped, err)
	}
	record.Retired, record.Live = false, true
	if _, _, err := client.SwapStream(t.Context(), record); !errors.Is(err, metadata.ErrInvalidKey) {
		t.Fatalf("swap without a key = %v, expected %v", err, metadata.ErrInvalidKey)
	}
	if _, err := client.RotateKey(t.Context(), "s"); err != nil {
		t.Fatal(err)
	}
	swapRecord(t, client, record)
}
