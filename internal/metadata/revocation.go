package metadata

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

// unconfirmedPrefix has Revocation.Unconfirmed, so that a repeated call finds the servers that must confirm a takedown.
const unconfirmedPrefix = store.KeyRoot + "unconfirmed-takedowns/"

// Revocation brings the current key, takedown and access of a stream to a holder, which may be partitioned from etcd.
type Revocation struct {
	Stream       string                `json:"stream"`
	GenerationID string                `json:"generation_id"`
	Revision     int64                 `json:"revision"`
	Key          StreamKey             `json:"key"`
	Takedown     Takedown              `json:"takedown,omitzero"`
	Access       cluster.AccessVersion `json:"access,omitzero"`
	// Epoch is the one whose holders must stop saving with an earlier key. NeedsVote asks its voters to close it.
	Epoch     uint64 `json:"epoch"`
	NeedsVote bool   `json:"needs_vote,omitempty"`
	// Unconfirmed is the record that Takedown has replaced, until ConfirmTakedown. Otherwise its Revision is 0.
	Unconfirmed StreamRecord `json:"-"`
	// Record is the stream's at Revision.
	Record StreamRecord `json:"-"`
	// IsFirstKey is true if Key has replaced no other.
	IsFirstKey bool `json:"-"`
}

// ReadRevocation returns the current state of stream.
func (c *CommandStore) ReadRevocation(ctx context.Context, stream string) (Revocation, error) {
	reads := append(append(buildStreamReads(stream), buildKeyReads(stream)...), clientv3.OpGet(takedownPrefix+stream),
		clientv3.OpGet(unconfirmedPrefix+stream), clientv3.OpGet(accessPrefix+stream))
	result, err := c.etcd.Reads.CommitOperations(ctx, stream, reads...)
	if err != nil {
		return Revocation{}, fmt.Errorf("read stream %q: %w", stream, err)
	}
	record, recordErr := c.streams.decodeStreamReads(stream, result.Responses[:2])
	key, keyErr := decodeStreamKey(result.Responses[2], result.Responses[3])
	takedown, err := store.DecodeRead[Takedown](result.Responses[4])
	unconfirmed, unconfirmedErr := store.DecodeRead[StreamRecord](result.Responses[5])
	unconfirmed.Revision = store.GetModRevision(result.Responses[5])
	access, accessErr := store.DecodeRead[cluster.AccessVersion](result.Responses[6])
	return Revocation{
		Stream: stream, GenerationID: c.etcd.GetPosition().Generation.ID, Revision: result.Revision,
		Key: key, Takedown: takedown, Record: record, Unconfirmed: unconfirmed,
		Access: access, IsFirstKey: KeyEntry{key, takedown, access}.isFirstKey(),
	}, errors.Join(recordErr, keyErr, unconfirmedErr, accessErr, err)
}

// ApplyRevocation makes this node refuse every key that precedes revocation, and adds revocation to its KeyTable.
func (c *CommandStore) ApplyRevocation(revocation Revocation) error {
	if own := c.etcd.GetPosition().Generation.ID; revocation.GenerationID != own {
		return fmt.Errorf("the revocation has generation %q, but this node has %q", revocation.GenerationID, own)
	}
	c.keys.keyFollower.applyEntries(KeyEntries{
		revocation.Stream: {revocation.Key, revocation.Takedown, revocation.Access},
	}, revocation.Revision)
	return nil
}

// buildUnconfirmedWrites returns the writes that accompany the takedown of record.
func buildUnconfirmedWrites(record StreamRecord) []clientv3.Op {
	if record.Retired || record.Owner.ID == "" {
		return nil
	}
	return []clientv3.Op{clientv3.OpPut(unconfirmedPrefix+record.Stream, store.EncodeValue(record))}
}

// ConfirmTakedown deletes revocation.Unconfirmed, unless a later takedown has replaced it.
func (c *CommandStore) ConfirmTakedown(ctx context.Context, revocation Revocation) error {
	key := unconfirmedPrefix + revocation.Stream
	_, err := c.etcd.Writes.CommitOperations(ctx, key, store.NewConditionalWrite(key, revocation.Unconfirmed.Revision, clientv3.OpDelete(key)))
	return err
}

// ReadHolderState reports whether the server of holder has been removed, and whether the process holder has its lease.
func (c *CommandStore) ReadHolderState(ctx context.Context, holder Holder) (isRemoved, hasLease bool, err error) {
	current, err := c.membership.readRegistration(ctx, holder.ID)
	if err != nil {
		return false, false, err
	}
	member, err := store.DecodeRead[cluster.Member](current[store.MemberPrefix+string(holder.ID)])
	if err == nil && c.etcd.IsHistoryLost() { // A fenced etcd lacks servers that still run.
		err = ErrHistoryLost
	}
	return member.ID == "", member.BootID == holder.BootID && store.GetModRevision(current[store.LeasePrefix+string(holder.ID)]) != 0, err
}
