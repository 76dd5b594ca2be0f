package metadata_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// leaseResolution is twice the unit in which etcd reports the lifetime of a lease. No number is assigned that soon after an election.
const leaseResolution = 2 * time.Second

const uptimeLeaseID = 0x6269746c61726b

func startExternalEtcd(t *testing.T) *metadatatest.Etcd {
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	etcd.IsExternal = true
	requireSuccess(t, openMaintenance(t, etcd).InitializeCluster(t.Context(), 0))
	return etcd
}

// deleteEmbeddedFloor deletes the key that an external etcd does not write at its start.
func deleteEmbeddedFloor(t *testing.T, etcd *metadatatest.Etcd) {
	deletion, err := openMaintenance(t, etcd).GetEtcdClient().Delete(t.Context(), store.ColdStartKey)
	if requireSuccess(t, err); deletion.Deleted != 1 {
		t.Fatalf("%d keys were deleted, expected the minimum number of the embedded member", deletion.Deleted)
	}
}

func TestEmptyNodesDoNotTrustARolledBackExternalEtcd(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	image := copyVolume(t, etcd)
	useNumbers(t, etcd)
	time.Sleep(leaseResolution)
	replaceVolume(t, etcd, image)
	deleteEmbeddedFloor(t, etcd)
	record := getRecord(t, etcd.StartClient(t, newMember("empty")), "s")
	if actual := max(record.ReservedLimit, record.Store.ColdStartMinimum); actual < usedReservedLimit {
		t.Errorf("the stream continues above number %d, expected at least %d", actual, usedReservedLimit)
	}
}

func TestNoNumberIsAssignedUntilAStartOfAnExternalEtcdIsDetectable(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	etcd.IsExternal = true
	grantedAt := time.Now() // Of the lease, at the earliest.
	requireSuccess(t, openMaintenance(t, etcd).InitializeCluster(t.Context(), 0))
	swapWithOptions(t, etcd.StartClient(t, newMember("a")), metadata.StreamRecord{Stream: "s"}, metadata.SwapOptions{IsUnsealed: true})
	if elapsed := time.Since(grantedAt); elapsed < leaseResolution {
		t.Errorf("an epoch without a seal began %v after the election, expected at least %v", elapsed, leaseResolution)
	}
}

// stallingConn discards its writes once isStalled is set.
type stallingConn struct {
	net.Conn
	isStalled *atomic.Bool
}

func (c stallingConn) Write(data []byte) (int, error) {
	if c.isStalled.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// The swap waits for a second endpoint, which connects only after the start. The node cannot tell that start from a rollback.
func TestSwapInFlightAcrossAStartOfAnExternalEtcdConflicts(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	var isStalled atomic.Bool
	restarted := make(chan struct{})
	options := etcd.NewOptions(t, newMember("late"))
	dial := options.Dial
	options.Endpoints = []string{etcd.Endpoints[0], "https://127.0.0.1:1"}
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if address != "127.0.0.1:1" {
			connection, err := dial(ctx, address)
			return stallingConn{connection, &isStalled}, err
		}
		select {
		case <-restarted:
			return dial(ctx, strings.TrimPrefix(etcd.Endpoints[0], "https://"))
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	client := metadatatest.StartClient(t, options)
	swapUnsealed := func(record metadata.StreamRecord) bool {
		_, isSwapped, _ := client.SwapStream(t.Context(), record, metadata.SwapOptions{IsUnsealed: true}) // A timeout assigns no number.
		return isSwapped
	}
	for !swapUnsealed(getRecord(t, client, "other")) { // Outlasts the wait after the election.
	}
	record, outcome := getRecord(t, client, "s"), make(chan bool, 1)
	isStalled.Store(true)
	go func() { outcome <- swapUnsealed(record) }()
	copyVolume(t, etcd)
	deleteEmbeddedFloor(t, etcd)
	close(restarted)
	if <-outcome {
		t.Error("the swap was applied under the minimum number from before the start")
	}
}

func TestStartOfANodeRaisesNoFloorInAnExternalEtcd(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	useNumbers(t, etcd)
	time.Sleep(leaseResolution)
	if actual := getRecord(t, etcd.StartClient(t, newMember("later")), "s").Store.ColdStartMinimum; actual != 0 {
		t.Errorf("cold-start minimum = %d, expected 0", actual)
	}
}

// The node has no evidence of a rollback, as if it had been partitioned since before the copy.
func TestRunningNodeRaisesTheFloorAfterAStartOfAnExternalEtcd(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	client := etcd.StartClient(t, newMember("a"))
	time.Sleep(leaseResolution)
	readExpiry := func() string {
		stored, err := openMaintenance(t, etcd).GetEtcdClient().Get(t.Context(), "/bitlark/uptime")
		requireSuccess(t, err)
		return string(stored.Kvs[0].Value)
	}
	previousExpiry := readExpiry()
	copyVolume(t, etcd)
	record := getRecord(t, client, "s")
	_, _, err := client.SwapStream(t.Context(), record, metadata.SwapOptions{IsUnsealed: true})
	if requireSuccess(t, err); readExpiry() == previousExpiry {
		t.Error("an epoch without a seal was swapped before the node had detected the start")
	}
}

// The test runs no proxy. It renews the uptime lease, as a start of etcd does, while the node's connection stays open.
func TestNodeDetectsAStartOfAnExternalEtcdBehindAProxy(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	client, etcdClient := etcd.StartClient(t, newMember("a")), openMaintenance(t, etcd).GetEtcdClient()
	swapAndReadExpiry := func(stream string) string {
		_, _, err := client.SwapStream(t.Context(), getRecord(t, client, stream), metadata.SwapOptions{IsUnsealed: true})
		requireSuccess(t, err)
		stored, err := etcdClient.Get(t.Context(), "/bitlark/uptime")
		requireSuccess(t, err)
		return string(stored.Kvs[0].Value)
	}
	time.Sleep(leaseResolution)
	previousExpiry := swapAndReadExpiry("first")
	record := getRecord(t, client, "second")
	_, err := etcdClient.KeepAliveOnce(t.Context(), uptimeLeaseID)
	requireSuccess(t, err)
	_, isSwapped, err := client.SwapStream(t.Context(), record, metadata.SwapOptions{IsUnsealed: true})
	if requireSuccess(t, err); isSwapped {
		t.Error("the swap was applied under the minimum number from before the start")
	}
	if swapAndReadExpiry("third") == previousExpiry {
		t.Error("an epoch without a seal was swapped before the node had detected the start")
	}
}

// Key changes and takedowns also count from the minimum number.
func TestIdleNodeDetectsAStartOfAnExternalEtcdBehindAProxy(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	client := etcd.StartClient(t, newMember("a"))
	time.Sleep(2 * leaseResolution)
	_, err := openMaintenance(t, etcd).GetEtcdClient().KeepAliveOnce(t.Context(), uptimeLeaseID)
	requireSuccess(t, err)
	testwait.WaitUntil(t, 10*store.LeaseRenewalInterval, func() error {
		if getRecord(t, client, "s").Store.ColdStartMinimum == 0 {
			return errors.New("cold-start minimum = 0, expected a raise")
		}
		return nil
	})
}

// slowConn delays its writes once isSlow is set.
type slowConn struct {
	net.Conn
	isSlow *atomic.Bool
}

func (c slowConn) Write(data []byte) (int, error) {
	if c.isSlow.Load() {
		time.Sleep(1100 * time.Millisecond)
	}
	return c.Conn.Write(data)
}

// The measurement is then wider than the resolution of the lease. A raise at each swap would let none succeed.
func TestSlowAnswersOfAnExternalEtcdAreNoStart(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	var isSlow atomic.Bool
	options := etcd.NewOptions(t, newMember("a"))
	dial := options.Dial
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		return slowConn{connection, &isSlow}, err
	}
	client := metadatatest.StartClient(t, options)
	time.Sleep(3 * leaseResolution)
	swapWithOptions(t, client, getRecord(t, client, "first"), metadata.SwapOptions{IsUnsealed: true})
	record := getRecord(t, client, "second")
	isSlow.Store(true)
	_, isSwapped, err := client.SwapStream(t.Context(), record, metadata.SwapOptions{IsUnsealed: true})
	if isSlow.Store(false); !isSwapped {
		t.Errorf("the swap has failed with error %v, expected no conflict", err)
	}
}

// writeUptime makes a node on an external etcd raise the minimum number, and store a pending swap.
func writeUptime(t *testing.T, h *replayHarness) {
	h.etcd.IsExternal = true
	client, stop := h.startNode("external", metadata.Position{})
	testwait.WaitUntil(t, time.Minute, func() error { // A raise after the read is a conflict.
		record := getRecord(t, client, "unsealed")
		record.Retired = true
		_, isSwapped, err := client.SwapStream(t.Context(), record, metadata.SwapOptions{IsUnsealed: true})
		if err == nil && !isSwapped {
			return errors.New("the unsealed swap has conflicted")
		}
		return err
	})
	stop()
	h.etcd.IsExternal = false
	h.checkReplay("a detected start of an external etcd")
}
