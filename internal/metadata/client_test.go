package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/credentials"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func newMember(id cluster.NodeID) cluster.Member {
	return cluster.Member{ID: id, Role: cluster.RoleServer, Region: "east", BootID: 7}
}

type recordSet struct{ records sync.Map }

func (s *recordSet) SetStream(location cluster.StreamLocation) {
	s.records.Store(location.Stream, location)
}
func (s *recordSet) RemoveStream(stream string) { s.records.Delete(stream) }

func watchRecords(t *testing.T, client *metadata.Client) *recordSet {
	set := new(recordSet)
	peertest.StartService(t, func(ctx context.Context) error { return client.WatchStreams(ctx, set) })
	return set
}

func checkObserved(t *testing.T, client *metadata.Client, set *recordSet, stream string, expected bool) {
	t.Helper()
	if err := client.WaitForStreamWatch(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, actual := set.records.Load(stream); actual != expected {
		t.Fatalf("stream %q observed after the barrier = %v, expected %v", stream, actual, expected)
	}
}

func swapRecord(t *testing.T, client *metadata.Client, record metadata.StreamRecord) metadata.StreamRecord {
	t.Helper()
	return swapWithOptions(t, client, record, metadata.SwapOptions{})
}

func swapWithOptions(t *testing.T, client *metadata.Client, record metadata.StreamRecord, options metadata.SwapOptions) metadata.StreamRecord {
	t.Helper()
	current, swapped, err := client.SwapStream(t.Context(), record, options)
	if err != nil || !swapped {
		t.Fatalf("SwapStream = %v, %v, expected a swap", swapped, err)
	}
	return current
}

func TestOnlyOneCompetingSwapWins(t *testing.T) {
	t.Parallel()
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a"))
	var record metadata.StreamRecord
	for round, retired := range []bool{false, true, false, false} {
		var winnerCount atomic.Int32
		var swaps sync.WaitGroup
		for index := range 8 {
			swaps.Go(func() {
				candidate := metadata.StreamRecord{Stream: "s", Revision: record.Revision, Retired: retired, Epoch: uint64(round*8 + index)}
				if _, swapped, _ := client.SwapStream(t.Context(), candidate, metadata.SwapOptions{}); swapped {
					winnerCount.Add(1)
				}
			})
		}
		swaps.Wait()
		var err error
		if record, err = client.GetStream(t.Context(), "s"); err != nil || winnerCount.Load() != 1 || record.Retired != retired {
			t.Fatalf("round %d: %d winners, record %+v, error %v; expected 1 winner", round, winnerCount.Load(), record, err)
		}
	}
}

func TestConcurrentSwapsShareTransactions(t *testing.T) {
	t.Parallel()
	const streamCount = 500
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a"))
	swapRecord(t, client, metadata.StreamRecord{Stream: "7", Epoch: 1})
	firstRevision := client.GetPosition().Revision
	var swaps sync.WaitGroup
	for index := range streamCount {
		swaps.Go(func() {
			stream, expectedEpoch := strconv.Itoa(index), uint64(index+2)
			current, swapped, err := client.SwapStream(t.Context(), metadata.StreamRecord{Stream: stream, Epoch: expectedEpoch}, metadata.SwapOptions{})
			if stream == "7" {
				expectedEpoch = 1
			}
			read, readErr := client.GetStream(t.Context(), stream)
			if err := errors.Join(err, readErr); err != nil || swapped == (stream == "7") || read.Epoch != expectedEpoch || read.Revision != current.Revision {
				t.Errorf("swap of stream %q = %+v, %v, then read %+v, error %v; expected epoch %d", stream, current, swapped, read, err, expectedEpoch)
			}
		})
	}
	swaps.Wait()
	if actual := client.GetPosition().Revision - firstRevision; actual > streamCount/4 {
		t.Errorf("%d swaps took %d transactions, expected at most %d", streamCount, actual, streamCount/4)
	}
}

func TestRetiredRecordKeepsReservedLimitAndLeavesWatch(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	writer, reader := etcd.StartClient(t, newMember("a")), etcd.StartClient(t, newMember("b"))
	set := watchRecords(t, reader)
	record := swapRecord(t, writer, metadata.StreamRecord{
		Stream: "s", ReservedLimit: 1000, Epoch: 3, Owner: metadata.Holder{ID: "a"}, Backup: metadata.Holder{ID: "b"}, BitrateBps: 6e6, Live: true,
	})
	checkObserved(t, reader, set, "s", true)
	expected := record.GetLocation()
	expected.StartedAtMillis = record.Announced.StartedAtMillis
	if actual, _ := set.records.Load("s"); actual != expected || expected.StartedAtMillis == 0 {
		t.Errorf("observed location = %+v, expected %+v with a start", actual, expected)
	}
	record.Retired = true
	swapRecord(t, writer, record)
	if _, err := writer.RotateKey(t.Context(), "other"); err != nil { // Moves the revision outside the watched prefix.
		t.Fatal(err)
	}
	checkObserved(t, reader, set, "s", false)
	current, swapped, err := writer.SwapStream(t.Context(), metadata.StreamRecord{Stream: "s"}, metadata.SwapOptions{})
	if err != nil || swapped || current.ReservedLimit != 1000 {
		t.Fatalf("creating a retired stream = %+v, %v, %v; expected a conflict with reserved limit 1000", current, swapped, err)
	}
}

func TestRotationRevokesCachedKeyAndCacheOutlivesEtcd(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	directory, server := etcd.StartClient(t, newMember("a")), etcd.StartClient(t, newMember("b"))
	if err := server.VerifyKey(t.Context(), "s", "guess"); !errors.Is(err, metadata.ErrInvalidKey) {
		t.Fatalf("key of a stream without a key = %v, expected ErrInvalidKey", err)
	}
	oldKey, _ := directory.RotateKey(t.Context(), "s")
	if err := server.VerifyKey(t.Context(), "s", oldKey); err != nil {
		t.Fatal(err)
	}
	newKey, _ := directory.RotateKey(t.Context(), "s")
	testwait.WaitUntil(t, 10*time.Second, func() error {
		if err := server.VerifyKey(t.Context(), "s", oldKey); !errors.Is(err, metadata.ErrInvalidKey) {
			return fmt.Errorf("revoked key = %w, expected ErrInvalidKey", err)
		}
		return server.VerifyKey(t.Context(), "s", newKey)
	})
	etcd.StopMember[0]()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := server.VerifyKey(ctx, "s", newKey); err != nil {
		t.Fatalf("cached key with etcd stopped = %v, expected nil", err)
	}
	if err := server.VerifyKey(ctx, "s", "possibly the next key"); err == nil || errors.Is(err, metadata.ErrInvalidKey) {
		t.Fatalf("another key than the cached one with etcd stopped = %v, expected an unknown outcome", err)
	}
	if err := server.VerifyKey(ctx, "unseen", newKey); err == nil || errors.Is(err, metadata.ErrInvalidKey) {
		t.Fatalf("uncached key with etcd stopped = %v, expected an unknown outcome", err)
	}
}

func TestClientSurvivesLossOfNearestMember(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 3)
	client := etcd.StartClient(t, newMember("a"))
	set := watchRecords(t, client)
	checkObserved(t, client, set, "s", false)
	etcd.StopMember[0]()
	other := etcd.StartClient(t, newMember("b"))
	swapRecord(t, other, metadata.StreamRecord{Stream: "s"})
	checkObserved(t, client, set, "s", true)
	other.SetDraining()
	testwait.WaitUntil(t, 20*time.Second, func() error {
		if member, _ := client.GetRoster().GetMember("b"); !member.Live || !member.Draining {
			return fmt.Errorf("member b = %+v, expected live and draining", member)
		}
		return nil
	})
}

func TestEtcdRejectsAnotherSecret(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	options := etcd.NewOptions(t, newMember("outsider"))
	etcd.StartClient(t, newMember("a"))
	// The outsider trusts the cluster's certificate, but signs with another secret.
	identity, err := credentials.Secrets{[]byte("another secret"), etcd.Secrets[0]}.NewClusterTLS()
	if err != nil {
		t.Fatal(err)
	}
	options.TLS = identity
	outsider, err := metadata.NewClient(options)
	if err != nil {
		t.Fatal(err)
	}
	peertest.StartService(t, outsider.Run)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := outsider.GetStream(ctx, "s"); err == nil {
		t.Fatal("GetStream with another secret succeeded, expected an error")
	}
}

func TestBarrierPassesWhileAnotherWatchWaitsForItsFirstRevision(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 3)
	client := etcd.StartClient(t, newMember("a"))
	set := watchRecords(t, client)
	checkObserved(t, client, set, "s", false)
	etcd.StartClient(t, newMember("b"))
	etcd.StopMember[0]() // The watch of the members resumes after the last revision, and that of the streams before it.
	for startedAt := time.Now(); time.Since(startedAt) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		_, _ = client.GetStream(t.Context(), "s") // It moves the watches to another member.
	}
	checkObserved(t, client, set, "s", false)
}
