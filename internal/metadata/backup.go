package metadata

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
)

// restoringGenerationValue has no valid format, so no node starts during a restore or after one that
// was interrupted.
const restoringGenerationValue = `"a restore is running or was interrupted"`

// Backup holds the contents of etcd that cannot be recomputed. It has no stream records: they are
// out of date one segment later, and a restore replaces them with a number floor.
type Backup struct {
	Version   int       `json:"version"`
	CreatedAt time.Time `json:"created_at"`
	// KeyDigests has the SHA-256 of the key of each stream.
	KeyDigests map[string][]byte `json:"key_digests"`
	// Takedowns has the latest of each stream. A key of the same stream was created after it.
	Takedowns map[string]Takedown `json:"takedowns,omitempty"`
}

// Maintenance changes etcd as a whole. It is not a member of the cluster.
type Maintenance struct{ client *Client }

// NewMaintenance uses the Endpoints, TLS and Dial of options. The caller must call Close.
func NewMaintenance(options Options) (*Maintenance, error) {
	client, err := NewClient(options)
	return &Maintenance{client}, err
}

// Close closes the connections.
func (m *Maintenance) Close() { m.client.endpoints.closeClients() }

// CreateBackup reads the takedowns and the stream keys. Nodes may be running.
func (m *Maintenance) CreateBackup(ctx context.Context, now time.Time) (Backup, error) {
	// A takedown between the two reads must be newer than the backup's, so that a restore omits its key.
	takedowns, _, err := listValues[Takedown](ctx, m.client, takedownPrefix)
	if err != nil {
		return Backup{}, err
	}
	digests, _, err := listValues[[]byte](ctx, m.client, digestPrefix)
	if err != nil {
		return Backup{}, err
	}
	return Backup{Version: FormatVersion, CreatedAt: now, KeyDigests: digests, Takedowns: takedowns}, nil
}

func (b Backup) checkContents(now time.Time) error {
	if b.Version != FormatVersion {
		return fmt.Errorf("backup has format version %d, expected %d", b.Version, FormatVersion)
	}
	if now.Before(b.CreatedAt) {
		return fmt.Errorf("this host's clock shows %v, which is before the backup's creation at %v", now, b.CreatedAt)
	}
	for stream, digest := range b.KeyDigests {
		if folded, err := api.ParseStreamName(stream); err != nil || folded != stream || len(digest) != sha256.Size {
			return fmt.Errorf("backup has an invalid name or key digest for stream %.80q", stream)
		}
	}
	return nil
}

// RestoreBackup starts a new generation. It replaces all stream records with the republished ones, and
// adds the takedowns of backup, and its keys for the streams that have neither a key nor a later takedown.
// Unless etcd is fenced, it refuses while a node holds its lease, and deletes all members.
//
// The number floor is now in microseconds, and no stream uses a million numbers a second. So the
// floor is above every earlier number without knowledge of any: also for streams that backup
// lacks, and when one backup is restored twice. See journal/etcd-restore.md.
func (m *Maintenance) RestoreBackup(ctx context.Context, now time.Time, backup Backup) (Generation, error) {
	if err := backup.checkContents(now); err != nil {
		return Generation{}, err
	}
	generation := Generation{ID: rand.Text(), NumberFloor: uint64(now.UnixMicro())}
	current, err := m.client.endpoints.commitOperations(ctx, clientv3.OpGet(generationKey))
	if err != nil {
		return Generation{}, err
	}
	// A generation that cannot be decoded is what an interrupted restore leaves.
	previous, err := decodeRead[fence](current.Responses[0])
	isFenced := err != nil || previous.Loss != ""
	if previous.NumberFloor >= generation.NumberFloor {
		return Generation{}, fmt.Errorf("this host's clock is behind the previous restore at %v", time.UnixMicro(int64(previous.NumberFloor)))
	}
	var writes []clientv3.Op
	if isFenced {
		if writes, err = m.listRestoredRecords(ctx); err != nil {
			return Generation{}, err
		}
	}
	if err := m.clearRecords(ctx, isFenced); err != nil {
		return Generation{}, err
	}
	takedowns, err := m.client.mergeTakedowns(ctx, backup.Takedowns, restoringGenerationValue)
	if err != nil {
		return Generation{}, fmt.Errorf("restore takedowns; repeat the restore: %w", err)
	}
	for stream, digest := range backup.KeyDigests {
		if takedowns[stream] == backup.Takedowns[stream] {
			writes = append(writes, newConditionalWrite(digestPrefix+stream, 0, clientv3.OpPut(digestPrefix+stream, encodeValue(digest))))
		}
	}
	writes = append(writes, clientv3.OpTxn(nil, []clientv3.Op{
		clientv3.OpDelete(republishedPrefix, clientv3.WithPrefix()), clientv3.OpPut(generationKey, encodeValue(generation)),
	}, nil))
	if err := m.client.endpoints.commitInBatches(ctx, writes); err != nil {
		return Generation{}, fmt.Errorf("write stream records, keys and generation; repeat the restore: %w", err)
	}
	return generation, nil
}

func (m *Maintenance) clearRecords(ctx context.Context, isFenced bool) error {
	var conditions []clientv3.Cmp
	writes := []clientv3.Op{
		clientv3.OpPut(generationKey, restoringGenerationValue),
		clientv3.OpDelete(activePrefix, clientv3.WithPrefix()),
		clientv3.OpDelete(retiredPrefix, clientv3.WithPrefix()),
		clientv3.OpDelete(writerPrefix, clientv3.WithPrefix()), // No node requires a checkpoint of an earlier generation.
		clientv3.OpDelete(horizonKey),
	}
	if !isFenced {
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(leasePrefix), "=", 0).WithPrefix())
		writes = append(writes, clientv3.OpDelete(memberPrefix, clientv3.WithPrefix()))
	}
	response, err := callEtcd(ctx, m.client.endpoints, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
		return client.Txn(ctx).If(conditions...).Then(writes...).Else(clientv3.OpGet(leasePrefix, clientv3.WithPrefix(), clientv3.WithLimit(1))).Commit()
	})
	if err != nil {
		return fmt.Errorf("delete stream records: %w", err)
	}
	if !response.Succeeded {
		leases := response.Responses[0].GetResponseRange()
		return fmt.Errorf("%d nodes, such as %q, use this etcd; stop all servers and directory nodes and wait %d s: %w",
			leases.Count, strings.TrimPrefix(string(leases.Kvs[0].Key), leasePrefix), leaseTTLSeconds, ErrMemberLive)
	}
	return nil
}
