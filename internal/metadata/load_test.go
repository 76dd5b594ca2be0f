package metadata_test

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestSwapsOfDifferentNodesShareRevisionsAndHaveOneWinner(t *testing.T) {
	t.Parallel()
	const nodeCount, roundCount, streamsPerRound = 12, 20, 6
	etcd := metadatatest.StartEtcd(t, 1)
	var clients []*metadata.Client
	for index := range nodeCount {
		self := newMember(cluster.NodeID(strconv.Itoa(index)))
		self.BootID += cluster.BootID(index)
		clients = append(clients, etcd.StartClient(t, self))
	}
	var winnerCount atomic.Int32
	firstRevision := swapRecord(t, clients[0], metadata.StreamRecord{Stream: "first"}).Revision
	for round := range roundCount {
		var swaps sync.WaitGroup
		for index, client := range clients {
			swaps.Go(func() {
				stream, epoch := fmt.Sprint(round, "-", index%streamsPerRound), uint64(index)
				current, swapped, err := client.SwapStream(t.Context(), metadata.StreamRecord{Stream: stream, Epoch: epoch}, metadata.SwapOptions{})
				read, readErr := client.GetStream(t.Context(), stream)
				if err := errors.Join(err, readErr); err != nil || swapped != (read.Epoch == epoch) || current.Revision != read.Revision {
					t.Errorf("swap to epoch %d = %+v, %v, then read %+v, error %v; expected the same record", epoch, current, swapped, read, err)
				}
				if swapped {
					winnerCount.Add(1)
				}
			})
		}
		swaps.Wait()
	}
	const streamCount = roundCount * streamsPerRound
	revisionCount := swapRecord(t, clients[0], metadata.StreamRecord{Stream: "last"}).Revision - firstRevision
	if winnerCount.Load() != streamCount || revisionCount >= streamCount {
		t.Errorf("%d swaps succeeded in %d revisions, expected %d in fewer revisions", winnerCount.Load(), revisionCount, streamCount)
	}
}

func TestConcurrentRotationsRevokeOnlyTheirKeys(t *testing.T) {
	t.Parallel()
	const streamCount = 50
	etcd := metadatatest.StartEtcd(t, 1)
	directory, server := etcd.StartClient(t, newMember("a")), etcd.StartClient(t, newMember("b"))
	rotateKeys := func(count int) []string {
		keys := make([]string, count)
		var rotations sync.WaitGroup
		for index := range keys {
			rotations.Go(func() {
				var err error
				if keys[index], err = directory.RotateKey(t.Context(), strconv.Itoa(index)); err != nil {
					t.Error(err)
				}
			})
		}
		rotations.Wait()
		return keys
	}
	oldKeys := rotateKeys(streamCount + 1)
	for index, key := range oldKeys {
		if err := server.VerifyKey(t.Context(), strconv.Itoa(index), key); err != nil {
			t.Fatal(err)
		}
	}
	firstRevision := directory.GetPosition().Revision
	rotateKeys(streamCount)
	if actual := directory.GetPosition().Revision - firstRevision; actual > streamCount/2 {
		t.Errorf("%d rotations took %d transactions, expected at most %d", streamCount, actual, streamCount/2)
	}
	for index, key := range oldKeys[:streamCount] {
		testwait.WaitUntil(t, 10*time.Second, func() error {
			if err := server.VerifyKey(t.Context(), strconv.Itoa(index), key); !errors.Is(err, metadata.ErrInvalidKey) {
				return fmt.Errorf("revoked key of stream %d = %w, expected ErrInvalidKey", index, err)
			}
			return nil
		})
	}
	etcd.StopMember[0]()
	if err := server.VerifyKey(t.Context(), strconv.Itoa(streamCount), oldKeys[streamCount]); err != nil {
		t.Errorf("unchanged key with etcd stopped = %v, expected nil", err)
	}
}

func TestResumedWatchSkipsOnlyRevisionsWithoutChanges(t *testing.T) {
	t.Parallel()
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a"))
	storeRaid := func() error { return client.StoreRaid(t.Context(), "s", api.Raid{}, time.Minute) }
	record := swapRecord(t, client, metadata.StreamRecord{Stream: "s"})
	for _, step := range []struct {
		name           string
		knownRaidCount int
		changeRaids    func() error
	}{
		{"creation", 0, storeRaid},
		{"no change", 1, nil},
		{"replacement", 1, storeRaid},
		{"deletion", 1, func() error { return client.DeleteRaid(t.Context(), "s") }},
	} {
		knownRevision := record.Revision
		record = swapRecord(t, client, record)
		expected := record.Revision
		if step.changeRaids != nil {
			if err := step.changeRaids(); err != nil {
				t.Fatal(err)
			}
			expected = knownRevision
		}
		if actual := client.SkipUnchangedRaids(t.Context(), knownRevision, step.knownRaidCount); actual != expected {
			t.Errorf("after %s the watch resumes at revision %d, expected %d", step.name, actual, expected)
		}
		record = swapRecord(t, client, record)
	}
}
