package metadata

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
)

// unconfirmedPrefix has Revocation.Unconfirmed, so that a repeated call finds the servers that must confirm a takedown.
const unconfirmedPrefix = keyRoot + "unconfirmed-takedowns/"

// Revocation brings the current key and takedown of a stream to a holder, which may be cut off from etcd.
type Revocation struct {
	Stream       string    `json:"stream"`
	GenerationID string    `json:"generation_id"`
	Revision     int64     `json:"revision"`
	Key          StreamKey `json:"key"`
	Takedown     Takedown  `json:"takedown,omitzero"`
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
func (c *Client) ReadRevocation(ctx context.Context, stream string) (Revocation, error) {
	reads := append(append(buildStreamReads(stream), buildKeyReads(stream)...), clientv3.OpGet(takedownPrefix+stream), clientv3.OpGet(unconfirmedPrefix+stream))
	result, err := c.reads.commitOperations(ctx, stream, reads...)
	if err != nil {
		return Revocation{}, fmt.Errorf("read stream %q: %w", stream, err)
	}
	record, recordErr := c.decodeStreamReads(stream, result.responses[:2])
	key, keyErr := decodeStreamKey(result.responses[2], result.responses[3])
	takedown, err := decodeRead[Takedown](result.responses[4])
	unconfirmed, unconfirmedErr := decodeRead[StreamRecord](result.responses[5])
	unconfirmed.Revision = getModRevision(result.responses[5])
	return Revocation{
		Stream: stream, GenerationID: c.GetPosition().Generation.ID, Revision: result.revision, Key: key, Takedown: takedown, Record: record, Unconfirmed: unconfirmed,
		IsFirstKey: KeyEntry{key, takedown}.isFirstKey(),
	}, errors.Join(recordErr, keyErr, unconfirmedErr, err)
}

// ApplyRevocation makes this node refuse every key that precedes revocation, and adds revocation to its KeyTable.
func (c *Client) ApplyRevocation(revocation Revocation) error {
	if own := c.GetPosition().Generation.ID; revocation.GenerationID != own {
		return fmt.Errorf("the revocation has generation %q, but this node has %q", revocation.GenerationID, own)
	}
	c.keyFollower.applyEntries(KeyEntries{revocation.Stream: {revocation.Key, revocation.Takedown}}, revocation.Revision)
	return nil
}

// buildUnconfirmedWrites returns the writes that accompany the takedown of record.
func buildUnconfirmedWrites(record StreamRecord) []clientv3.Op {
	if record.Retired || record.Owner.ID == "" {
		return nil
	}
	return []clientv3.Op{clientv3.OpPut(unconfirmedPrefix+record.Stream, encodeValue(record))}
}

// ConfirmTakedown deletes revocation.Unconfirmed, unless a later takedown has replaced it.
func (c *Client) ConfirmTakedown(ctx context.Context, revocation Revocation) error {
	key := unconfirmedPrefix + revocation.Stream
	_, err := c.swaps.commitOperations(ctx, key, newConditionalWrite(key, revocation.Unconfirmed.Revision, clientv3.OpDelete(key)))
	return err
}

// ReadHolderState reports whether the server of holder has been removed, and whether the process holder has its lease.
func (c *Client) ReadHolderState(ctx context.Context, holder Holder) (isRemoved, hasLease bool, err error) {
	current, err := c.readRegistration(ctx, holder.ID)
	if err != nil {
		return false, false, err
	}
	member, err := decodeRead[cluster.Member](current[memberPrefix+string(holder.ID)])
	if err == nil && c.IsHistoryLost() { // A fenced etcd lacks servers that still run.
		err = ErrHistoryLost
	}
	return member.ID == "", member.BootID == holder.BootID && getModRevision(current[leasePrefix+string(holder.ID)]) != 0, err
}
