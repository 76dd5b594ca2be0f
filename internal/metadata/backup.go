package metadata

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

// newRestoringValue returns the value of generationKey during one restore, on which all of its writes depend. It
// has no valid format, so no node starts during a restore or after one that was interrupted.
func newRestoringValue(generation Generation) string {
	return fmt.Sprintf(`"a restore is running or was interrupted (%s)"`, generation.ID)
}

// Backup holds the contents of etcd that cannot be recomputed. It has no stream records: they are
// out of date one segment later, and a restore replaces them with a number floor.
type Backup struct {
	Version   int       `json:"version"`
	CreatedAt time.Time `json:"created_at"`
	// KeyDigests has the SHA-256 of the key of each stream.
	KeyDigests map[string][]byte `json:"key_digests"`
	// KeyOrders has the StreamKey.Order of each stream that has one.
	KeyOrders map[string]uint64 `json:"key_orders,omitempty"`
	// Takedowns has the latest of each stream. A key of the same stream was created after it.
	Takedowns map[string]Takedown `json:"takedowns,omitempty"`
	// Histories keep a restore from reviving a broadcast that had ended at CreatedAt.
	Histories map[string]StreamHistory `json:"histories,omitempty"`
	// Servers are those whose records a restore waits for.
	Servers []cluster.NodeID `json:"servers,omitempty"`
	// ServerAddresses has the peer addresses of Servers, at which a removal checks that they have stopped.
	ServerAddresses map[cluster.NodeID]string `json:"server_addresses,omitempty"`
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

// CreateBackup reads the takedowns and the stream keys. Nodes may be running. It returns ErrHistoryLost for an
// etcd that is empty, fenced or being restored, whose backup would replace a complete one as the newest.
func (m *Maintenance) CreateBackup(ctx context.Context, now time.Time) (Backup, error) {
	before, err := m.readIntactGeneration(ctx)
	if err != nil {
		return Backup{}, err
	}
	backup, err := m.readBackup(ctx, now, before.NumberFloor)
	if err != nil {
		return Backup{}, err
	}
	if after, err := m.readIntactGeneration(ctx); err != nil || after != before {
		return Backup{}, cmp.Or(err, errGenerationChanged)
	}
	return backup, nil
}

func (m *Maintenance) readIntactGeneration(ctx context.Context) (Generation, error) {
	response, err := m.client.endpoints.commitOperations(ctx, clientv3.OpGet(generationKey))
	if err != nil {
		return Generation{}, err
	}
	current, err := decodeRead[fence](response.Responses[0])
	if err != nil || current.ID == "" || current.Loss != "" {
		return Generation{}, fmt.Errorf("etcd is empty, fenced or being restored, so its backup would be incomplete: %w", ErrHistoryLost)
	}
	return current.Generation, nil
}

func (m *Maintenance) readBackup(ctx context.Context, now time.Time, numberFloor uint64) (Backup, error) {
	// An awaited server may have keys that the later reads lack. One that is released before this read has registered.
	addresses, err := m.client.listAwaitedServers(ctx, numberFloor)
	if err != nil {
		return Backup{}, err
	}
	entries, _, err := m.client.listKeyEntries(ctx)
	if err != nil {
		return Backup{}, err
	}
	digests, orders, takedowns := make(map[string][]byte), make(map[string]uint64), selectTakedowns(entries)
	for stream, entry := range entries {
		key := migrateCurrentEntry(entry, Takedown{}).Key
		if orders[stream] = key.Order; key.Digest != nil {
			digests[stream] = key.Digest
		}
	}
	histories, err := m.client.listHistories(ctx, nil)
	if err != nil {
		return Backup{}, err
	}
	registered, err := m.client.listRegisteredServers(ctx)
	if err != nil {
		return Backup{}, err
	}
	maps.Copy(addresses, registered)
	return Backup{
		Version: FormatVersion, CreatedAt: now, KeyDigests: digests, KeyOrders: orders, Takedowns: takedowns, Histories: histories,
		Servers: slices.Sorted(maps.Keys(addresses)), ServerAddresses: addresses,
	}, nil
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

// RestoreResult describes a successful restore.
type RestoreResult struct {
	Generation
	// AmbiguousStreams have no key, because etcd and the backup had different ones of an unknown order. They are ascending.
	AmbiguousStreams []string
}

// RestoreBackup starts a new generation. It replaces all stream records with the republished ones, and
// adds the takedowns of backup, and its keys for the streams that have neither a later key nor a later takedown.
// Unless etcd is fenced, it refuses while a node holds its lease, and deletes all members.
//
// The number floor is now in microseconds, and no stream uses a million numbers a second. So the
// floor is above every earlier number without knowledge of any: also for streams that backup
// lacks, and when one backup is restored twice. See journal/etcd-restore.md.
func (m *Maintenance) RestoreBackup(ctx context.Context, now time.Time, backup Backup) (RestoreResult, error) {
	if err := backup.checkContents(now); err != nil {
		return RestoreResult{}, err
	}
	if err := m.checkMembersAgree(ctx); err != nil {
		return RestoreResult{}, err
	}
	if err := m.waitForPendingFence(ctx); err != nil {
		return RestoreResult{}, err
	}
	generation := Generation{ID: rand.Text(), NumberFloor: uint64(now.UnixMicro())}
	current, err := m.client.endpoints.commitOperations(ctx, clientv3.OpGet(generationKey))
	if err != nil {
		return RestoreResult{}, err
	}
	// A generation that cannot be decoded is what an interrupted restore leaves.
	previous, err := decodeRead[fence](current.Responses[0])
	isFenced := err != nil || previous.Loss != ""
	if previous.NumberFloor >= generation.NumberFloor {
		return RestoreResult{}, fmt.Errorf("this host's clock is behind the previous restore at %v", time.UnixMicro(int64(previous.NumberFloor)))
	}
	if isFenced {
		announcement := clientv3.OpTxn(compareSameGeneration(current.Responses[0]), []clientv3.Op{clientv3.OpPut(restoreIDKey, generation.ID)}, nil)
		if _, err := m.client.endpoints.commitOperations(ctx, announcement); err != nil {
			return RestoreResult{}, fmt.Errorf("announce the restore; repeat the restore: %w", err)
		}
		if err := m.waitForRepublishing(ctx); err != nil {
			return RestoreResult{}, err
		}
	}
	formerServers, err := m.client.listFormerServers(ctx, backup)
	if err != nil {
		return RestoreResult{}, err
	}
	if len(backup.Servers) == 0 {
		formerServers[UnknownServers] = nil
	}
	restoringValue := newRestoringValue(generation)
	if err := m.beginRestore(ctx, current.Responses[0], restoringValue, isFenced); err != nil {
		return RestoreResult{}, err
	}
	takedowns, ambiguousStreams, err := m.client.mergeKeysAndTakedowns(ctx, backup, restoringValue)
	if err != nil {
		return RestoreResult{}, fmt.Errorf("restore keys and takedowns; repeat the restore: %w", err)
	}
	writes, err := m.buildRecordWrites(ctx, generation.NumberFloor, backup, takedowns)
	if err != nil {
		return RestoreResult{}, fmt.Errorf("read stream records; repeat the restore: %w", err)
	}
	if err := m.client.endpoints.commitInGeneration(ctx, restoringValue, writes); err != nil {
		return RestoreResult{}, fmt.Errorf("write stream records and keys; repeat the restore: %w", err)
	}
	if err := m.client.awaitServers(ctx, generation, formerServers); err != nil {
		return RestoreResult{}, fmt.Errorf("write the former servers; repeat the restore: %w", err)
	}
	stored, err := m.replaceGeneration(ctx, []clientv3.Cmp{compareGeneration(restoringValue)}, encodeValue(generation),
		clientv3.OpDelete(republishedPrefix, clientv3.WithPrefix()), clientv3.OpDelete(keyCopyPrefix, clientv3.WithPrefix()))
	if err == nil && !stored {
		err = errGenerationChanged
	}
	if err != nil {
		return RestoreResult{}, fmt.Errorf("write the generation; repeat the restore: %w", err)
	}
	return RestoreResult{generation, ambiguousStreams}, nil
}

// waitForPendingFence gives running nodes the DetectionTime to find a loss, after which they write back what they know. It
// fences an empty etcd itself, because that may refuse them. An old copy of etcd still has their leases.
func (m *Maintenance) waitForPendingFence(ctx context.Context) error {
	wasEmpty := false
	current, err := m.client.updateGeneration(ctx, func(current fence) (*fence, error) {
		if current.ID != "" {
			return nil, nil
		}
		wasEmpty = true
		return &fence{Generation: Generation{ID: rand.Text()}, Loss: "a restore has found etcd empty"}, nil
	})
	if err != nil {
		return nil //nolint:nilerr // An interrupted restore leaves no valid value, and the next read reports any other error.
	}
	leases, err := m.client.endpoints.readKey(ctx, leasePrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err == nil && (wasEmpty || (current.Loss == "" && leases.Count > 0)) {
		timing.SleepFor(ctx, DetectionTime) // The next request fails if ctx has ended.
	}
	return err
}

// replaceGeneration applies writes and stores the unique value in generationKey, if conditions hold. It reports
// whether the key then has value, which another copy of the transaction may have stored.
func (m *Maintenance) replaceGeneration(ctx context.Context, conditions []clientv3.Cmp, value string, writes ...clientv3.Op) (bool, error) {
	response, err := m.client.endpoints.commitOperations(ctx,
		clientv3.OpTxn(conditions, append(writes, clientv3.OpPut(generationKey, value)), nil), clientv3.OpGet(generationKey))
	return err == nil && getValue(response.Responses[1]) == value, err
}

// beginRestore starts a restore, unless generationKey has changed since it was read as previous.
func (m *Maintenance) beginRestore(ctx context.Context, previous *etcdserverpb.ResponseOp, restoringValue string, isFenced bool) error {
	conditions := compareSameGeneration(previous)
	writes := []clientv3.Op{
		clientv3.OpDelete(writerPrefix, clientv3.WithPrefix()), // No node requires a checkpoint of an earlier generation.
		clientv3.OpDelete(horizonKey),
		clientv3.OpDelete(raidPrefix, clientv3.WithPrefix()),  // They may have been canceled since.
		clientv3.OpDelete(endedPrefix, clientv3.WithPrefix()), // Servers write them back again.
	}
	if !isFenced {
		conditions = append(conditions, compareRevision(leasePrefix, 0).WithPrefix())
		writes = append(writes, clientv3.OpDelete(memberPrefix, clientv3.WithPrefix()))
	}
	isStarted, err := m.replaceGeneration(ctx, conditions, restoringValue, writes...)
	if err != nil {
		return fmt.Errorf("start the restore; repeat the restore: %w", err)
	}
	if isStarted {
		return nil
	}
	leases, err := m.client.endpoints.readKey(ctx, leasePrefix, clientv3.WithPrefix(), clientv3.WithLimit(1))
	if err != nil || isFenced || leases.Count == 0 {
		return fmt.Errorf("start the restore; repeat it: %w", cmp.Or(err, errGenerationChanged))
	}
	return fmt.Errorf("%d nodes, such as %q, use this etcd; stop all servers and directory nodes and wait %d s: %w",
		leases.Count, strings.TrimPrefix(string(leases.Kvs[0].Key), leasePrefix), leaseTTLSeconds, ErrMemberLive)
}
