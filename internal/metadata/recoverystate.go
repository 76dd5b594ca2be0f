package metadata

import (
	"context"
	"errors"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
)

// The recovery from a loss of etcd's data is one state machine, whose whole state is in etcd:
//
//	PhaseNormal -> PhaseFenced -> PhaseCollecting -> PhaseMerging -> PhaseNormal (next generation)
//
// A node or the restore command fences etcd (generation.go), the command requests the restore (restore.go), and the
// command or any node merges (restoremerge.go). A further request returns from PhaseMerging to PhaseCollecting.
//
// The invariant: PhaseMerging starts only if every former server has reported in the current round or has been
// removed (formerservers.go). No timeout replaces a report, so an etcd in PhaseNormal is complete.

// RecoveryPhase is a state of the recovery.
type RecoveryPhase int

const (
	// PhaseNormal has no fence.
	PhaseNormal RecoveryPhase = iota
	// PhaseFenced has a fence and no restore request. Reports only allow playback on servers that have started in the fence.
	PhaseFenced
	// PhaseCollecting has a restore request, and lasts until no former server is missing.
	PhaseCollecting
	// PhaseMerging accepts no write-back. One process combines the reports and the backup.
	PhaseMerging
)

const (
	// recoveryPrefix is deleted by the transaction that starts the next generation.
	recoveryPrefix    = keyRoot + "recovery/"
	restoreRequestKey = recoveryPrefix + "request"
	// maxNamedServerCount limits the IDs in a warning or a 503, and so the size of each node's periodic read.
	maxNamedServerCount = 10
)

// restoreRequest is the value of restoreRequestKey.
type restoreRequest struct {
	// Generation is the next one. Its ID also identifies the request and its stored backup.
	Generation
}

// round is one collection of reports. A restore request or a cold start of etcd begins another: a fence returns
// with its volume, so a server may have used a different volume since its last report.
type round struct {
	fence   fence
	request restoreRequest // Zero in PhaseFenced.
	// coldStartFloor is the value of coldStartKey, or 0.
	coldStartFloor uint64
	// keys has the reads of generationKey, restoreRequestKey and coldStartKey.
	keys readSet
}

func (c *Client) readRound(ctx context.Context) (current round, err error) {
	current.keys, err = readKeys(ctx, c.commitUnverified, generationKey, restoreRequestKey, coldStartKey)
	if err != nil {
		return round{}, err
	}
	var fenceErr, requestErr error
	current.fence, fenceErr = decodeRead[fence](current.keys[generationKey])
	current.request, requestErr = decodeRead[restoreRequest](current.keys[restoreRequestKey])
	current.coldStartFloor, err = decodeRead[uint64](current.keys[coldStartKey])
	return current, errors.Join(fenceErr, requestErr, err)
}

// commitUnverified is a commitFunc that ignores this node's position.
func (c *Client) commitUnverified(ctx context.Context, operations ...clientv3.Op) (transactionResult, error) {
	response, err := c.endpoints.commitOperations(ctx, operations...)
	if err != nil {
		return transactionResult{}, err
	}
	return transactionResult{responses: response.Responses, revision: response.Header.Revision}, nil
}

func (r round) getPhase() RecoveryPhase {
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

// getID returns "" in PhaseNormal.
func (r round) getID() string {
	if r.getPhase() == PhaseNormal {
		return ""
	}
	return fmt.Sprintf("%s-%s-%d", r.fence.ID, r.request.ID, r.coldStartFloor)
}

// getOpenFence returns the value of generationKey on which every write-back depends. PhaseMerging has another.
func (r round) getOpenFence() fence {
	open := r.fence
	open.MergeID = ""
	return open
}

// compareUnchanged returns conditions that hold until the round or its phase changes. They include the values, because
// another history of etcd can have the same revisions.
func (r round) compareUnchanged() []clientv3.Cmp {
	conditions := r.keys.compareUnchanged()
	for key, read := range r.keys {
		if getModRevision(read) != 0 {
			conditions = append(conditions, clientv3.Compare(clientv3.Value(key), "=", getValue(read)))
		}
	}
	return conditions
}

// RecoveryStatus is the state of the recovery at one instant.
type RecoveryStatus struct {
	Phase RecoveryPhase
	// MissingCount former servers have neither reported nor been removed. UnknownServers counts as one.
	MissingCount int
	// MissingServers are ascending, except that UnknownServers is the last. A node knows only the first few.
	MissingServers []cluster.NodeID

	round round
}

// readRecoveryStatus names up to maxServerCount missing servers, or all of them if that is 0.
func (c *Client) readRecoveryStatus(ctx context.Context, maxServerCount int64) (RecoveryStatus, error) {
	current, err := c.readRound(ctx)
	status := RecoveryStatus{Phase: current.getPhase(), round: current}
	if err != nil || status.Phase == PhaseNormal || status.Phase == PhaseMerging {
		return status, err
	}
	result, err := c.commitUnverified(ctx, clientv3.OpTxn(current.compareUnchanged(), []clientv3.Op{
		clientv3.OpGet(current.getMissingKey(""), clientv3.WithPrefix(), clientv3.WithLimit(maxServerCount)),
		clientv3.OpGet(current.getReportKey(UnknownServers)),
	}, nil))
	if err != nil {
		return RecoveryStatus{}, err
	}
	response := result.responses[0].GetResponseTxn()
	if !response.Succeeded {
		return c.readRecoveryStatus(ctx, maxServerCount)
	}
	missing := response.Responses[0].GetResponseRange()
	status.MissingCount = int(missing.Count)
	for _, entry := range missing.Kvs {
		status.MissingServers = append(status.MissingServers, cluster.NodeID(entry.Key[len(current.getMissingKey("")):]))
	}
	if getModRevision(response.Responses[1]) == 0 {
		status.MissingCount, status.MissingServers = status.MissingCount+1, append(status.MissingServers, UnknownServers)
	}
	return status, nil
}

// FormatMissingServers returns the IDs of the missing servers, with commas between them.
func (s RecoveryStatus) FormatMissingServers() string {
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
type fenceError struct{ status RecoveryStatus }

func (fenceError) Unwrap() error { return ErrHistoryLost }

func (e fenceError) Error() string {
	message := "etcd has lost its history and needs `bitlark etcd restore`"
	if e.status.Phase > PhaseFenced {
		message = "etcd has lost its history and its restore has not finished"
	}
	if e.status.MissingCount > 0 {
		message += "; no report from " + e.status.FormatMissingServers() + ": start each, or run `bitlark remove ID` if it has stopped permanently"
	}
	return message
}
