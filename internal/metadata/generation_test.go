package metadata_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
)

func TestEvidenceOfOneNodeStopsAllNodes(t *testing.T) {
	for name, alterPosition := range map[string]func(*metadata.Position){
		"another generation": func(position *metadata.Position) { position.Generation.ID = "earlier" },
		"higher revision":    func(position *metadata.Position) { position.Revision += 1000 },
		"transaction whose revision later ones have passed": func(position *metadata.Position) {
			position.Revision, position.Checkpoint = 2, metadata.Checkpoint{Writer: metadata.Writer{ID: 99}, Revision: 2}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := metadatatest.StartEtcd(t, 1)
			running := etcd.StartClient(t, newMember("running"))
			record := swapRecord(t, running, metadata.StreamRecord{Stream: "s"})
			options := etcd.NewOptions(t, newMember("witness"))
			options.Position = running.GetPosition()
			alterPosition(&options.Position)
			formerHolder := metadatatest.StartClient(t, options)
			if actual := formerHolder.GetPosition(); actual != options.Position {
				t.Errorf("position after the loss = %+v, expected the evidence %+v", actual, options.Position)
			}
			for index, client := range []*metadata.Client{running, formerHolder, etcd.StartClient(t, newMember("new"))} {
				watchRecords(t, client)
				_, _, swapErr := client.SwapStream(t.Context(), record, metadata.SwapOptions{})
				_, readErr := client.GetStream(t.Context(), "s")
				_, rotateErr := client.RotateKey(t.Context(), "s")
				for call, err := range []error{swapErr, readErr, rotateErr, client.DeleteRaid(t.Context(), "s"), client.VerifyKey(t.Context(), "s", "key"), client.WaitForStreamWatch(t.Context())} {
					if !errors.Is(err, metadata.ErrHistoryLost) {
						t.Errorf("call %d of client %d = %v, expected ErrHistoryLost", call, index, err)
					}
				}
			}
		})
	}
}

func TestNodeWithoutEvidenceWaitsForTheFencingDelay(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	etcd.StartClient(t, newMember("first"))
	startedAt := time.Now()
	swapRecord(t, etcd.StartClient(t, newMember("new")), metadata.StreamRecord{Stream: "s"})
	if actual := time.Since(startedAt); actual < store.FencingDelay {
		t.Errorf("the first swap returned after %v, expected at least %v", actual, store.FencingDelay)
	}
}

func TestIntactEtcdIsNotFenced(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	client := etcd.StartClient(t, newMember("a"))
	for round := range 2 {
		options := etcd.NewOptions(t, newMember("b"))
		options.Position = client.GetPosition()
		client = metadatatest.StartClient(t, options)
		record := swapRecord(t, client, metadata.StreamRecord{Stream: fmt.Sprint("s", round)})
		if actual, expected := client.GetPosition().Checkpoint, record.GetCheckpoint(); actual.Revision < expected.Revision || expected.Revision == 0 {
			t.Errorf("checkpoint = %+v, expected at least %+v", actual, expected)
		}
	}
}
