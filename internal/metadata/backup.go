package metadata

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
)

// Backup holds the contents of etcd that cannot be recomputed. It has no stream records: they are
// out of date one segment later, and a restore replaces them with a minimum number.
type Backup struct {
	Version   int       `json:"version"`
	CreatedAt time.Time `json:"created_at"`
	// ClusterID is absent from the backups of earlier releases. See recovery.ErrForeignBackup.
	ClusterID string `json:"cluster_id,omitempty"`
	// KeyDigests has the SHA-256 of the key of each stream.
	KeyDigests map[string][]byte `json:"key_digests"`
	// KeyOrders has the StreamKey.Order of each stream that has one.
	KeyOrders map[string]uint64 `json:"key_orders,omitempty"`
	// Takedowns has the latest of each stream. A key of the same stream was created after it.
	Takedowns map[string]Takedown `json:"takedowns,omitempty"`
	// AccessVersions has the latest change of access of each stream that has one.
	AccessVersions map[string]cluster.AccessVersion `json:"access_versions,omitempty"`
	// Histories keep a restore from reviving a broadcast that had ended at CreatedAt.
	Histories map[string]StreamHistory `json:"histories,omitempty"`
	// Servers are those whose reports a restore waits for.
	Servers []cluster.NodeID `json:"servers,omitempty"`
	// ServerAddresses has the peer addresses of Servers, at which a removal checks that they have stopped.
	ServerAddresses map[cluster.NodeID]string `json:"server_addresses,omitempty"`
}

// Maintenance changes etcd as a whole. It is not a member of the cluster.
type Maintenance struct {
	*recovery.Operator
	client *Client
}

// NewMaintenance uses the Endpoints, TLS, Dial and IsRunning of options. The caller must call Close.
func NewMaintenance(options Options) (*Maintenance, error) {
	client, err := NewClient(options)
	if err != nil {
		return nil, err
	}
	return &Maintenance{recovery.NewOperator(client.buildRecoveryOptions()), client}, nil
}

// Close closes the connections.
func (m *Maintenance) Close() { m.client.etcd.Close() }

// CreateBackup reads the stream keys, the takedowns and the changes of access. Nodes may be running. It returns ErrHistoryLost for an
// etcd that is empty, fenced or being restored, whose backup would replace a complete one as the newest.
func (m *Maintenance) CreateBackup(ctx context.Context, now time.Time) (backup Backup, err error) {
	err = m.ReadIntact(ctx, func(clusterID string) (err error) {
		backup, err = m.readBackup(ctx, now)
		backup.ClusterID = clusterID
		return err
	})
	return backup, err
}

func (m *Maintenance) readBackup(ctx context.Context, now time.Time) (Backup, error) {
	entries, _, err := m.client.listKeyEntries(ctx)
	if err != nil {
		return Backup{}, err
	}
	digests, orders, takedowns := make(map[string][]byte), make(map[string]uint64), selectTakedowns(entries)
	versions := make(map[string]cluster.AccessVersion)
	for stream, entry := range entries {
		if entry.Access != 0 {
			versions[stream] = entry.Access
		}
		key := migrateCurrentEntry(entry, Takedown{}).Key
		orders[stream] = key.Order
		if key.Digest != nil {
			digests[stream] = key.Digest
		}
	}
	histories, err := m.client.listHistories(ctx, nil)
	if err != nil {
		return Backup{}, err
	}
	addresses, err := recovery.ListRegisteredServers(ctx, m.client.etcd)
	if err != nil {
		return Backup{}, err
	}
	return Backup{
		Version: store.FormatVersion, CreatedAt: now, KeyDigests: digests, KeyOrders: orders, Takedowns: takedowns, Histories: histories,
		Servers: slices.Sorted(maps.Keys(addresses)), ServerAddresses: addresses, AccessVersions: versions,
	}, nil
}

func (b Backup) checkContents(now time.Time) error {
	if b.Version != store.FormatVersion {
		return fmt.Errorf("backup has format version %d, expected %d", b.Version, store.FormatVersion)
	}
	if now.Before(b.CreatedAt) {
		return fmt.Errorf("this host's clock shows %v, which is before the backup's creation at %v", now, b.CreatedAt)
	}
	if strings.Contains(b.ClusterID, recovery.ClusterIDSeparator) {
		return fmt.Errorf("backup has the invalid cluster_id %.80q", b.ClusterID)
	}
	for stream, digest := range b.KeyDigests {
		if folded, err := api.ParseStreamName(stream); err != nil || folded != stream || len(digest) != sha256.Size {
			return fmt.Errorf("backup has an invalid name or key digest for stream %.80q", stream)
		}
	}
	return nil
}

// RequestRestore checks backup and calls recovery.Operator.SubmitRequest.
func (m *Maintenance) RequestRestore(ctx context.Context, now time.Time, backup Backup) error {
	if err := backup.checkContents(now); err != nil {
		return err
	}
	return m.SubmitRequest(ctx, now, backup, backup.ClusterID, recovery.NewServerAddresses(backup.Servers, backup.ServerAddresses))
}
