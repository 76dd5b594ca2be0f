package metadata

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

// reportTimeout is how long ContinueRestore waits for the next report of a server that holds its lease. It
// exceeds the lease of a crashed server. Its expiry only ends the call.
const reportTimeout = 2 * leaseTTLSeconds * time.Second

// ErrNoRestore indicates that etcd has neither a restore request nor the result of a restore.
var ErrNoRestore = errors.New("no restore has been started on this etcd")

// RestoreResult describes a restore. The other fields are zero unless Status.Phase is PhaseNormal.
type RestoreResult struct {
	Status RecoveryStatus `json:"-"`
	Generation
	// AmbiguousStreams have no key, because etcd and the backup had different ones of an unknown order. They are ascending.
	AmbiguousStreams []string `json:"ambiguous_streams,omitempty"`
}

func getBackupPrefix(restoreID string) string { return recoveryPrefix + "backup/" + restoreID + "/" }

// RequestRestore fences etcd, stores backup in it and starts PhaseCollecting. It replaces an earlier request. The restore
// then finishes without the caller. Unless etcd is fenced or empty, it returns ErrMemberLive while a node holds its lease.
//
// The number floor is now in microseconds, and no stream uses a million numbers a second. So the floor is above every
// earlier number without knowledge of any: also for streams that backup lacks, and when one backup is restored twice.
func (m *Maintenance) RequestRestore(ctx context.Context, now time.Time, backup Backup) error {
	request := restoreRequest{Generation{ID: rand.Text(), NumberFloor: uint64(now.UnixMicro())}}
	if err := backup.checkContents(now); err != nil {
		return err
	}
	if err := m.checkMembersAgree(ctx); err != nil {
		return err
	}
	if err := m.client.fenceUnfinishedRestore(ctx); err != nil {
		return err
	}
	if err := m.ensureOpenFence(ctx, request.NumberFloor); err != nil {
		return err
	}
	if err := m.client.storeRestoreRequest(ctx, request, backup); err != nil {
		return fmt.Errorf("store the restore request; repeat the restore: %w", err)
	}
	return nil
}

// ensureOpenFence leaves etcd in PhaseFenced or PhaseCollecting. It gives running nodes the DetectionTime to find a loss.
func (m *Maintenance) ensureOpenFence(ctx context.Context, numberFloor uint64) error {
	for hasWaited := false; ; hasWaited = true {
		stored, err := m.client.commitUnverified(ctx, clientv3.OpGet(generationKey), clientv3.OpGet(leasePrefix, clientv3.WithPrefix(), clientv3.WithLimit(1)))
		if err != nil {
			return err
		}
		current, _ := decodeRead[fence](stored.responses[0]) // An invalid value is replaced like an absent one.
		conditions, leases := compareSameGeneration(stored.responses[0]), stored.responses[1].GetResponseRange()
		isUnfenced := current.ID != "" && current.Loss == ""
		switch {
		case current.NumberFloor >= numberFloor:
			return fmt.Errorf("this host's clock is behind the previous restore at %v", time.UnixMicro(int64(current.NumberFloor)))
		case current.Loss != "" && current.MergeID == "":
			return nil
		case isUnfenced && leases.Count > 0 && hasWaited:
			return fmt.Errorf("%d nodes, such as %q, use this etcd; stop all servers and directory nodes and wait %d s: %w",
				leases.Count, strings.TrimPrefix(string(leases.Kvs[0].Key), leasePrefix), leaseTTLSeconds, ErrMemberLive)
		case isUnfenced:
			conditions = append(conditions, compareRevision(leasePrefix, 0).WithPrefix())
		}
		next := newFence(current.NumberFloor, "a restore has fenced etcd")
		if current.MergeID != "" {
			next = &fence{Generation: current.Generation, Loss: current.Loss}
		}
		isStored, err := m.client.replaceGeneration(ctx, conditions, encodeValue(next), buildFenceWrites()...)
		if err != nil || (isStored && isUnfenced) {
			return err
		}
		timing.SleepFor(ctx, DetectionTime) // The next read fails if ctx has ended.
	}
}

func (c *Client) storeRestoreRequest(ctx context.Context, request restoreRequest, backup Backup) error {
	current, err := c.readRound(ctx)
	if err != nil {
		return err
	}
	if current.getPhase() == PhaseNormal {
		return errGenerationChanged
	}
	// The servers precede the request, so that no report can complete its round without them.
	if err := c.addRegisteredServers(ctx, current, newServerAddresses(backup.Servers, backup.ServerAddresses)); err != nil {
		return err
	}
	if err := c.commitInFence(ctx, current, buildLargeValueWrites(getBackupPrefix(request.ID), backup)...); err != nil {
		return err
	}
	write := clientv3.OpTxn(current.compareUnchanged(), []clientv3.Op{clientv3.OpPut(restoreRequestKey, encodeValue(request))}, nil)
	if err := c.commitInFence(ctx, current, write); err != nil {
		return err
	}
	if current, err = c.readRound(ctx); err != nil || current.fence.ID == request.ID {
		return err
	}
	if current.request != request {
		return errGenerationChanged
	}
	if err = c.addFormerServers(ctx, current, make(serverAddresses)); err == nil && len(backup.Servers) > 0 {
		err = c.storeReport(ctx, current, UnknownServers)
	}
	if errors.Is(err, errGenerationChanged) { // The nodes have started the merge.
		return nil
	}
	return err
}

// RemoveFormerServers is Client.RemoveFormerServers.
func (m *Maintenance) RemoveFormerServers(ctx context.Context, ids ...cluster.NodeID) error {
	return m.client.RemoveFormerServers(ctx, ids...)
}

// ContinueRestore waits for the reports of the running servers, and finishes the requested restore if no server is
// missing then. Otherwise the result names all missing servers. In PhaseNormal it returns the result of the last restore.
func (m *Maintenance) ContinueRestore(ctx context.Context) (RestoreResult, error) {
	var deadline time.Time
	for previousCount := -1; ; timing.SleepFor(ctx, retryDelay) { // The next read fails if ctx has ended.
		status, err := m.client.readRecoveryStatus(ctx, 0)
		switch {
		case err != nil:
			return RestoreResult{}, err
		case status.Phase == PhaseNormal:
			return m.client.readRestoreResult(ctx, status.round.fence.Generation)
		case status.Phase == PhaseFenced:
			return RestoreResult{}, ErrNoRestore
		case status.MissingCount == 0:
			if err := m.client.mergeIfComplete(ctx, status); err != nil {
				return RestoreResult{}, err
			}
			continue
		case status.MissingCount != previousCount:
			previousCount, deadline = status.MissingCount, time.Now().Add(reportTimeout)
		}
		leases, _, err := m.client.listPrefix(ctx, leasePrefix)
		isMissing := func(lease *mvccpb.KeyValue) bool {
			return slices.Contains(status.MissingServers, cluster.NodeID(lease.Key[len(leasePrefix):]))
		}
		if err != nil || !slices.ContainsFunc(leases, isMissing) || time.Now().After(deadline) {
			return RestoreResult{Status: status}, err
		}
	}
}
