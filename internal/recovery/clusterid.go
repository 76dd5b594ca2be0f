package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
)

const (
	// clusterIDPrefix has an empty value for the cluster ID of each node's position. The keys outlast a round.
	clusterIDPrefix = KeyPrefix + "cluster-ids/"
	// ClusterIDSeparator joins the cluster ID and the ID of a restore request to the ID of the restored generation.
	// A further field of store.Generation would make earlier releases fence etcd after a downgrade.
	ClusterIDSeparator = "."
)

// ErrForeignBackup indicates that a backup has a cluster ID that no reporting node has.
var ErrForeignBackup = errors.New("the backup is from another cluster")

// getClusterID returns the ID of the cluster's first generation, which each restore preserves. It is "" for a zero generation.
func getClusterID(generation store.Generation) string {
	clusterID, _, _ := strings.Cut(generation.ID, ClusterIDSeparator)
	return clusterID
}

// hasStarted reports whether generation is the result of r.
func (r restoreRequest) hasStarted(generation store.Generation) bool {
	return strings.HasSuffix(generation.ID, ClusterIDSeparator+r.ID)
}

// writeClusterIDBack stores the cluster ID of this node's position, unless that is no evidence.
func (m *Participant) writeClusterIDBack(ctx context.Context, current round) error {
	known := m.etcd.GetHistory()
	clusterID := getClusterID(known.Position.Generation)
	if clusterID == "" || known.IsDisproved || slices.Contains(current.clusterIDs, clusterID) {
		return nil
	}
	return m.commitInFence(ctx, current, newMarkWrite(clusterIDPrefix+clusterID))
}

func buildClusterIDRead() clientv3.Op { return clientv3.OpGet(clusterIDPrefix, clientv3.WithPrefix()) }

func decodeClusterIDs(read *etcdserverpb.ResponseOp) (clusterIDs []string) {
	for _, entry := range read.GetResponseRange().Kvs {
		clusterIDs = append(clusterIDs, string(entry.Key[len(clusterIDPrefix):]))
	}
	return clusterIDs
}

// selectClusterID returns the cluster ID of the generation that r requests, or ErrForeignBackup. The orders of keys, takedowns and
// access are comparable only within one cluster, and no later restore undoes their merge.
func (r restoreRequest) selectClusterID(nodeClusterIDs []string) (string, error) {
	switch {
	case r.BackupClusterID == "" && len(nodeClusterIDs) == 0:
		return r.ID, nil
	case r.BackupClusterID == "":
		return nodeClusterIDs[0], nil
	case len(nodeClusterIDs) == 0 || slices.Contains(nodeClusterIDs, r.BackupClusterID):
		return r.BackupClusterID, nil
	}
	return "", fmt.Errorf("%w: it has cluster_id %s, and the nodes have %s; repeat the restore with a backup of this cluster, "+
		"or delete cluster_id from the file to merge it irreversibly", ErrForeignBackup, r.BackupClusterID, strings.Join(nodeClusterIDs, ","))
}

// checkBackupCluster returns ErrForeignBackup if the request of r cannot finish with the current reports.
func (r round) checkBackupCluster() error {
	_, err := r.request.selectClusterID(r.clusterIDs)
	return err
}
