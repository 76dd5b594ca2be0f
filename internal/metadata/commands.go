package metadata

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/batching"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// commandPrefix has the commandLog of each stream with a recent command; see CollectGarbage.
	commandPrefix = store.KeyRoot + "commands/"
	// commandLogLength bounds the commands that can pass one call while it is still being repeated. A copy that
	// arrives after its call has ended needs no entry: its condition fails.
	commandLogLength = 16
)

// commandKind distinguishes the admin calls that change a stream.
type commandKind string

const (
	commandRotateKey  commandKind = "key"
	commandTakeDown   commandKind = "takedown"
	commandSetAccess  commandKind = "access"
	commandStoreRaid  commandKind = "raid"
	commandDeleteRaid commandKind = "cancel"
)

// commandLog is modified by every command of its stream, also by one without another effect.
type commandLog struct {
	// Entries are the latest commands, oldest first.
	Entries []commandEntry `json:"entries"`
}

type commandEntry struct {
	Kind commandKind `json:"kind"`
	// CallID is a hash of api.Command.ID, or 0.
	CallID uint64 `json:"call_id,omitempty"`
	// RequestID identifies one invocation of commitCommand.
	RequestID uint64 `json:"request_id"`
}

// isApplied reports whether an earlier request of the same call makes entry unnecessary. A rotation is applied again,
// because its caller has not received the key, unless a later command has revoked that key.
func (l commandLog) isApplied(entry commandEntry) bool {
	isKeyRevoked := false
	for _, earlier := range slices.Backward(l.Entries) {
		if entry.CallID != 0 && earlier.CallID == entry.CallID && earlier.Kind == entry.Kind {
			return entry.Kind != commandRotateKey || isKeyRevoked
		}
		isKeyRevoked = isKeyRevoked || earlier.Kind == commandRotateKey || earlier.Kind == commandTakeDown
	}
	return false
}

// streamChange is the effect of a command.
type streamChange struct {
	// conditions cover what the command has read besides the keys of commitCommand.
	conditions []clientv3.Cmp
	writes     []clientv3.Op
	// key is nil if the key stays.
	key        *StreamKey
	revokesKey bool
	takedown   Takedown
	// access is 0 if the access stays.
	access cluster.AccessVersion
}

// CommandStore applies each admin command at most once: key replacements, takedowns, changes of access and announced raids.
type CommandStore struct {
	subject
	membership   *Membership
	streams      *StreamStore
	keys         *KeyStore
	replacements *batching.Queue[streamWrite, int64]
}

func newCommandStore(shared subject, membership *Membership, streams *StreamStore, keys *KeyStore) *CommandStore {
	commands := &CommandStore{subject: shared, membership: membership, streams: streams, keys: keys}
	commands.replacements = commands.newReplacementQueue()
	return commands
}

// commitCommand applies the result of buildChange at most once, and never after a later command of stream.
// The argument of buildChange has no Takedown. It obeys the api.Command of ctx.
// After an error the outcome is unknown, unless that is an *api.Problem.
func (c *CommandStore) commitCommand(
	ctx context.Context, stream string, kind commandKind, buildChange func(current KeyEntry) (streamChange, error),
) error {
	command, logKey := api.GetCommand(ctx), commandPrefix+stream
	entry := commandEntry{Kind: kind, CallID: hashCallID(command.ID), RequestID: rand.Uint64()}
	var change streamChange
	for {
		// A restore changes the other keys but not the log.
		current, err := c.etcd.ReadBatched(ctx, logKey, collectionKey, digestPrefix+stream, orderPrefix+stream,
			takedownPrefix+stream, accessPrefix+stream)
		if err != nil {
			return err
		}
		log, logErr := store.DecodeRead[commandLog](current[logKey])
		key, err := decodeStreamKey(current[digestPrefix+stream], current[orderPrefix+stream])
		access, accessErr := store.DecodeRead[cluster.AccessVersion](current[accessPrefix+stream])
		if err := errors.Join(logErr, accessErr, err); err != nil {
			return err
		}
		delete(current, accessPrefix+stream) // The log or the generation changes with it.
		delete(current, digestPrefix+stream) // The order changes with it.
		if len(log.Entries) > 0 {            // Otherwise each collection would change the version of every stream.
			delete(current, collectionKey)
		}
		if slices.Contains(log.Entries, entry) {
			break
		}
		if err := command.CheckVersion(c.formatVersion(current)); err != nil || log.isApplied(entry) {
			return err
		}
		if store.GetModRevision(current[takedownPrefix+stream]) != 0 { // No first key follows a takedown, even one without an order.
			key.Order = max(key.Order, migratedOrder)
		}
		previous := KeyEntry{Key: key, Access: access}
		if change, err = buildChange(previous); err != nil {
			return err
		}
		log.Entries = append(log.Entries[max(len(log.Entries)+1-commandLogLength, 0):], entry)
		write := streamWrite{stream, previous, change}
		write.conditions = append(current.CompareUnchanged(), change.conditions...)
		write.writes = append(change.writes, clientv3.OpPut(logKey, store.EncodeValue(log)))
		revision, err := c.commitStreamWrite(ctx, write)
		if err != nil {
			return err
		}
		if revision != 0 {
			break
		}
	}
	if change.revokesKey {
		timing.SleepFor(ctx, revocationDelay)
	}
	return nil
}

func hashCallID(id string) uint64 {
	if id == "" {
		return 0
	}
	digest := sha256.Sum256([]byte(id))
	return binary.BigEndian.Uint64(digest[:])
}

// formatVersion returns a value that changes with each of the keys, and never recurs.
func (c *CommandStore) formatVersion(current store.ReadSet) string {
	var revision int64
	for _, read := range current {
		revision = max(revision, store.GetModRevision(read))
	}
	return fmt.Sprintf("%s-%d", c.etcd.GetPosition().Generation.ID, revision)
}

// streamWrite is the transaction of one command.
type streamWrite struct {
	stream   string
	previous KeyEntry
	streamChange
}

// getKeyEntry returns the entry after w, without an earlier takedown.
func (w streamWrite) getKeyEntry() KeyEntry {
	return KeyEntry{Key: *cmp.Or(w.key, &w.previous.Key), Takedown: w.takedown, Access: max(w.access, w.previous.Access)}
}

// commitStreamWrite returns the revision of write, or 0 if it was not applied.
func (c *CommandStore) commitStreamWrite(ctx context.Context, write streamWrite) (revision int64, err error) {
	if write.key != nil {
		write.writes = append(write.writes, buildKeyWrites(write.stream, *write.key)...)
	}
	if (write.key != nil || write.access != 0) && !write.getKeyEntry().isFirstKey() {
		revision, err = c.submitRevocation(ctx, write)
	} else {
		var result store.TransactionResult
		result, err = c.etcd.Writes.CommitOperations(ctx, commandPrefix+write.stream, clientv3.OpTxn(write.conditions, write.writes, nil))
		revision = getCommitRevision(result, err)
	}
	if revision != 0 && write.key != nil {
		c.keys.cache.storeKey(write.stream, *write.key, revision, time.Time{}) // The first upload probably comes to this node too.
	}
	return revision, err
}

// getCommitRevision returns the revision of result if its first operation is a transaction that has succeeded, and otherwise 0.
func getCommitRevision(result store.TransactionResult, err error) int64 {
	if err != nil || !result.Responses[0].GetResponseTxn().Succeeded {
		return 0
	}
	return result.Revision
}
