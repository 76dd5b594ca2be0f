package recovery

import (
	"context"
	"errors"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

// Phase is a state of the recovery.
type Phase int

const (
	// PhaseNormal has no fence.
	PhaseNormal Phase = iota
	// PhaseFenced has a fence and no restore request. Reports only allow playback on servers that have started in the fence.
	PhaseFenced
	// PhaseCollecting has a restore request, and lasts until no former server is missing.
	PhaseCollecting
	// PhaseMerging accepts no write-back. One process combines the reports and the backup.
	PhaseMerging
)

const (
	// KeyPrefix is deleted by the transaction that starts the next generation.
	KeyPrefix         = store.KeyRoot + "recovery/"
	restoreRequestKey = KeyPrefix + "request"
	// maxNamedServerCount limits the IDs in a warning or a 503, and so the size of each node's periodic read.
	maxNamedServerCount = 10
)

// restoreRequest is the value of restoreRequestKey.
type restoreRequest struct {
	// Generation is the next one. Its ID identifies the request and its stored backup, and the merge prefixes the cluster ID.
	store.Generation
	// BackupClusterID is "" without a backup, and for a backup of an earlier release.
	BackupClusterID string `json:"backup_cluster_id,omitempty"`
}

// round is one collection of reports. A restore request or a cold start of etcd begins another: a fence returns
// with its volume, so a server may have used a different volume since its last report.
type round struct {
	fence   store.Fence
	request restoreRequest // Zero in PhaseFenced.
	// coldStartMinimum is the value of store.ColdStartKey, or 0.
	coldStartMinimum uint64
	// clusterIDs are those that nodes have written back, ascending. Only ReadStatus reads them, and not in PhaseMerging.
	clusterIDs []string
	// keys has the reads of store.GenerationKey, restoreRequestKey and store.ColdStartKey.
	keys store.ReadSet
}

func (m *machine) readRound(ctx context.Context) (current round, err error) {
	current.keys, err = store.ReadKeys(ctx, m.etcd.CommitUnverified, store.GenerationKey, restoreRequestKey, store.ColdStartKey)
	if err != nil {
		return round{}, err
	}
	var fenceErr, requestErr error
	current.fence, fenceErr = store.DecodeRead[store.Fence](current.keys[store.GenerationKey])
	current.request, requestErr = store.DecodeRead[restoreRequest](current.keys[restoreRequestKey])
	current.coldStartMinimum, err = store.DecodeRead[uint64](current.keys[store.ColdStartKey])
	return current, errors.Join(fenceErr, requestErr, err)
}

func (r round) getPhase() Phase {
	switch {
	case r.fence.Loss == "":
		return PhaseNormal
	case r.fence.MergeID != "":
		return PhaseMerging
	case r.request.ID != "":
		return PhaseCollecting
	}
	return PhaseFenced
}

// GetRoundID returns "" in PhaseNormal.
func (r round) GetRoundID() string {
	if r.getPhase() == PhaseNormal {
		return ""
	}
	return fmt.Sprintf("%s-%s-%d", r.fence.ID, r.request.ID, r.coldStartMinimum)
}

// getOpenFence returns the value of store.GenerationKey on which every write-back depends. PhaseMerging has another.
func (r round) getOpenFence() store.Fence { return r.fence.ClearMergeID() }

// compareUnchanged returns conditions that hold until the round or its phase changes. They include the values, because
// another history of etcd can have the same revisions.
func (r round) compareUnchanged() []clientv3.Cmp {
	conditions := r.keys.CompareUnchanged()
	for key, read := range r.keys {
		if store.GetModRevision(read) != 0 {
			conditions = append(conditions, clientv3.Compare(clientv3.Value(key), "=", store.GetValue(read)))
		}
	}
	return conditions
}

// Status is the state of the recovery at one instant.
type Status struct {
	Phase Phase
	// MissingCount former servers have neither reported nor been removed. UnknownServers counts as one.
	MissingCount int
	// MissingServers are ascending, except that UnknownServers is the last. A node knows only the first few.
	MissingServers []cluster.NodeID

	round
}

// ReadStatus names up to maxServerCount missing servers, or all of them if that is 0.
func (m *machine) ReadStatus(ctx context.Context, maxServerCount int64) (Status, error) {
	current, err := m.readRound(ctx)
	status := Status{Phase: current.getPhase(), round: current}
	if err != nil || status.Phase == PhaseNormal || status.Phase == PhaseMerging {
		return status, err
	}
	result, err := m.etcd.CommitUnverified(ctx, clientv3.OpTxn(current.compareUnchanged(), []clientv3.Op{
		clientv3.OpGet(current.getMissingKey(""), clientv3.WithPrefix(), clientv3.WithLimit(maxServerCount)),
		clientv3.OpGet(current.getReportKey(UnknownServers)), buildClusterIDRead(),
	}, nil))
	if err != nil {
		return Status{}, err
	}
	response := result.Responses[0].GetResponseTxn()
	if !response.Succeeded {
		return m.ReadStatus(ctx, maxServerCount)
	}
	missing := response.Responses[0].GetResponseRange()
	status.MissingCount, status.clusterIDs = int(missing.Count), decodeClusterIDs(response.Responses[2])
	for _, entry := range missing.Kvs {
		status.MissingServers = append(status.MissingServers, cluster.NodeID(entry.Key[len(current.getMissingKey("")):]))
	}
	if store.GetModRevision(response.Responses[1]) == 0 {
		status.MissingCount, status.MissingServers = status.MissingCount+1, append(status.MissingServers, UnknownServers)
	}
	return status, nil
}

// FormatMissingServers returns the IDs of the missing servers, with commas between them.
func (s Status) FormatMissingServers() string {
	var ids []string
	for _, id := range s.MissingServers {
		ids = append(ids, string(id))
	}
	if omittedCount := s.MissingCount - len(ids); omittedCount > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(ids, ","), omittedCount)
	}
	return strings.Join(ids, ",")
}

// fenceError is ErrHistoryLost with the operator's next step.
type fenceError struct{ status Status }

func (fenceError) Unwrap() error { return store.ErrHistoryLost }

func (e fenceError) Error() string {
	message := "etcd has lost its history and needs `bitlark etcd restore`"
	if e.status.Phase > PhaseFenced {
		message = "etcd has lost its history and its restore has not finished"
	}
	if e.status.MissingCount > 0 {
		message += "; no report from " + e.status.FormatMissingServers() +
			": start each, or run `bitlark remove ID` if it has stopped permanently"
	} else if err := e.status.checkBackupCluster(); err != nil {
		message += "; " + ErrForeignBackup.Error()
	}
	return message
}
