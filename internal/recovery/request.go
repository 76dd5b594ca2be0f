package recovery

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
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/timing"
)

// reportTimeout is how long ContinueRestore waits for the next report of a server that holds its lease. It
// exceeds the lease of a crashed server. Its expiry only ends the call.
const reportTimeout = 2 * store.LeaseTTLSeconds * time.Second

// ErrNoRestore indicates that etcd has neither a restore request nor the result of a restore.
var ErrNoRestore = errors.New("no restore has been started on this etcd")

// RestoreResult describes a restore. The other fields are zero unless Status.Phase is PhaseNormal.
type RestoreResult struct {
	Status Status `json:"-"`
	store.Generation
	// AmbiguousStreams have no key, because etcd and the backup had different ones of an unknown order. They are ascending.
	AmbiguousStreams []string `json:"ambiguous_streams,omitempty"`
}

func getBackupPrefix(restoreID string) string { return KeyPrefix + "backup/" + restoreID + "/" }

// SubmitRequest fences etcd, stores backup and its servers in it, and starts PhaseCollecting. It replaces an earlier request. The restore
// then finishes without the caller. Unless etcd is fenced or empty, it returns ErrMemberLive while a node holds its lease.
// It returns ErrForeignBackup if the earlier reports contradict clusterID, which is that of backup or "". So does ContinueRestore.
//
// The minimum number is now in microseconds, and no stream uses a million numbers a second. So the minimum number is above every
// earlier number without knowledge of any: also for streams that backup lacks, and when one backup is restored twice.
func (m *Operator) SubmitRequest(ctx context.Context, now time.Time, backup any, clusterID string, servers ServerAddresses) error {
	request := restoreRequest{store.Generation{ID: rand.Text(), MinNumber: uint64(now.UnixMicro())}, clusterID}
	if err := m.checkMembersAgree(ctx); err != nil {
		return err
	}
	if _, err := m.fenceUnfinishedRestore(ctx); err != nil {
		return err
	}
	if err := m.ensureOpenFence(ctx, request.MinNumber); err != nil {
		return err
	}
	status, err := m.ReadStatus(ctx, 1)
	if err != nil {
		return err
	}
	if _, err := request.selectClusterID(status.clusterIDs); err != nil {
		return err
	}
	if err := m.storeRestoreRequest(ctx, request, backup, servers); err != nil {
		return fmt.Errorf("store the restore request; repeat the restore: %w", err)
	}
	return nil
}

// ensureOpenFence leaves etcd in PhaseFenced or PhaseCollecting. It gives running nodes the store.DetectionTime to find a loss.
func (m *Operator) ensureOpenFence(ctx context.Context, minNumber uint64) error {
	for hasWaited := false; ; hasWaited = true {
		stored, err := m.etcd.CommitUnverified(ctx, clientv3.OpGet(store.GenerationKey),
			clientv3.OpGet(store.LeasePrefix, clientv3.WithPrefix(), clientv3.WithLimit(1)))
		if err != nil {
			return err
		}
		current, _ := store.DecodeRead[store.Fence](stored.Responses[0]) // An invalid value is replaced like an absent one.
		conditions, leases := store.CompareSameGeneration(stored.Responses[0]), stored.Responses[1].GetResponseRange()
		isUnfenced := current.ID != "" && current.Loss == ""
		switch {
		case current.MinNumber >= minNumber:
			return fmt.Errorf("this host's clock is behind the previous restore at %v", time.UnixMicro(int64(current.MinNumber)))
		case current.Loss != "" && current.MergeID == "":
			return nil
		case isUnfenced && leases.Count > 0 && hasWaited:
			return fmt.Errorf("%d nodes, such as %q, use this etcd; stop all servers and directory nodes and wait %d s: %w",
				leases.Count, strings.TrimPrefix(string(leases.Kvs[0].Key), store.LeasePrefix), store.LeaseTTLSeconds, store.ErrMemberLive)
		case isUnfenced:
			conditions = append(conditions, store.CompareRevision(store.LeasePrefix, 0).WithPrefix())
		}
		next := newFence(current.MinNumber, "a restore has fenced etcd")
		if current.MergeID != "" {
			next = &store.Fence{Generation: current.Generation, Loss: current.Loss}
		}
		isStored, err := m.etcd.ReplaceGeneration(ctx, conditions, store.EncodeValue(next), buildFenceWrites()...)
		if err != nil || (isStored && isUnfenced) {
			return err
		}
		timing.SleepFor(ctx, store.DetectionTime) // The next read fails if ctx has ended.
	}
}

func (m *machine) storeRestoreRequest(ctx context.Context, request restoreRequest, backup any, servers ServerAddresses) error {
	current, err := m.readRound(ctx)
	if err != nil {
		return err
	}
	if current.getPhase() == PhaseNormal {
		return store.ErrGenerationChanged
	}
	// The servers precede the request, so that no report can complete its round without them.
	if err := m.addRegisteredServers(ctx, current, make(ServerAddresses)); err != nil {
		return err
	}
	writes := append(servers.buildBackupWrites(request.ID), buildLargeValueWrites(getBackupPrefix(request.ID), backup)...)
	if err := m.commitInFence(ctx, current, writes...); err != nil {
		return err
	}
	write := clientv3.OpTxn(current.compareUnchanged(), []clientv3.Op{clientv3.OpPut(restoreRequestKey, store.EncodeValue(request))}, nil)
	if err := m.commitInFence(ctx, current, write); err != nil {
		return err
	}
	if current, err = m.readRound(ctx); err != nil || request.hasStarted(current.fence.Generation) {
		return err
	}
	if current.request != request {
		return store.ErrGenerationChanged
	}
	if err = m.addFormerServers(ctx, current, make(ServerAddresses)); err == nil && len(servers) > 0 {
		err = m.storeReport(ctx, current, UnknownServers)
	}
	if errors.Is(err, store.ErrGenerationChanged) { // The nodes have started the merge.
		return nil
	}
	return err
}

// ContinueRestore waits for the reports of the running servers, and finishes the requested restore if no server is
// missing then. Otherwise the result names all missing servers. In PhaseNormal it returns the result of the last restore.
func (m *Operator) ContinueRestore(ctx context.Context) (RestoreResult, error) {
	var deadline time.Time
	for previousCount := -1; ; timing.SleepFor(ctx, store.RetryDelay) { // The next read fails if ctx has ended.
		status, err := m.ReadStatus(ctx, 0)
		switch {
		case err != nil:
			return RestoreResult{}, err
		case status.Phase == PhaseNormal:
			return m.readRestoreResult(ctx, status.fence.Generation)
		case status.Phase == PhaseFenced:
			return RestoreResult{}, ErrNoRestore
		case status.MissingCount == 0:
			if err := m.mergeIfComplete(ctx, status); err != nil {
				return RestoreResult{}, err
			}
			continue
		case status.MissingCount != previousCount:
			previousCount, deadline = status.MissingCount, time.Now().Add(reportTimeout)
		}
		if err := status.checkBackupCluster(); err != nil {
			return RestoreResult{}, err
		}
		leases, _, err := m.etcd.ListPrefix(ctx, store.LeasePrefix)
		isMissing := func(lease *mvccpb.KeyValue) bool {
			return slices.Contains(status.MissingServers, cluster.NodeID(lease.Key[len(store.LeasePrefix):]))
		}
		if err != nil || !slices.ContainsFunc(leases, isMissing) || time.Now().After(deadline) {
			return RestoreResult{Status: status}, err
		}
	}
}
