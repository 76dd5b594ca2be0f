package metadata

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// commandPrefix has the commandLog of each stream. It is never deleted from.
	commandPrefix = keyRoot + "commands/"
	// commandLogLength bounds the commands that can pass one call while it is still being repeated. A copy that
	// arrives after its call has ended needs no entry: its condition fails.
	commandLogLength = 16
)

// commandKind distinguishes the admin calls that change a stream.
type commandKind string

const (
	commandRotateKey  commandKind = "key"
	commandTakeDown   commandKind = "takedown"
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
	revokesKey bool
}

// commitCommand applies the result of buildChange at most once, and never after a later command of stream.
// It obeys the api.Command of ctx, and returns false if an earlier request of that call has been applied.
// After an error the outcome is unknown, unless that is an *api.Problem.
func (c *Client) commitCommand(ctx context.Context, stream string, kind commandKind, buildChange func(current readSet) (streamChange, error)) (bool, error) {
	command, logKey := api.GetCommand(ctx), commandPrefix+stream
	entry := commandEntry{Kind: kind, CallID: hashCallID(command.ID), RequestID: rand.Uint64()}
	for change := (streamChange{}); ; {
		// A node of an earlier release changes the digest and the takedown, but not the log.
		current, err := c.readBatched(ctx, logKey, digestPrefix+stream, takedownPrefix+stream)
		if err != nil {
			return false, err
		}
		log, err := decodeRead[commandLog](current[logKey])
		if err != nil {
			return false, err
		}
		isCommitted := slices.Contains(log.Entries, entry)
		if !isCommitted {
			if err := command.CheckVersion(c.formatVersion(current)); err != nil || log.isApplied(entry) {
				return false, err
			}
			if change, err = buildChange(current); err != nil {
				return false, err
			}
			log.Entries = append(log.Entries[max(len(log.Entries)+1-commandLogLength, 0):], entry)
			write := streamWrite{
				stream: stream, isLogUnchanged: compareRevision(logKey, getModRevision(current[logKey])),
				conditions: append(current.compareUnchanged(), change.conditions...),
				writes:     append(change.writes, clientv3.OpPut(logKey, encodeValue(log))),
			}
			if isCommitted, err = c.commitStreamWrite(ctx, write, change.revokesKey); err != nil {
				return false, err
			}
		}
		if isCommitted {
			if change.revokesKey {
				timing.SleepFor(ctx, revocationDelay)
			}
			return true, nil
		}
	}
}

func hashCallID(id string) uint64 {
	if id == "" {
		return 0
	}
	digest := sha256.Sum256([]byte(id))
	return binary.BigEndian.Uint64(digest[:])
}

// formatVersion returns a value that changes with each of the keys, and never recurs.
func (c *Client) formatVersion(current readSet) string {
	var revision int64
	for _, read := range current {
		revision = max(revision, getModRevision(read))
	}
	return fmt.Sprintf("%s-%d", c.GetPosition().Generation.ID, revision)
}

// readBatched reads keys in a transaction that it shares with concurrent reads.
func (c *Client) readBatched(ctx context.Context, keys ...string) (readSet, error) {
	return readKeys(ctx, func(ctx context.Context, reads ...clientv3.Op) (transactionResult, error) {
		return c.reads.commitOperations(ctx, keys[0], reads...)
	}, keys...)
}

// streamWrite is the transaction of one command.
type streamWrite struct {
	stream string
	// isLogUnchanged is one of conditions.
	isLogUnchanged clientv3.Cmp
	conditions     []clientv3.Cmp
	writes         []clientv3.Op
}

// commitStreamWrite reports whether the conditions of write held.
func (c *Client) commitStreamWrite(ctx context.Context, write streamWrite, revokesKey bool) (bool, error) {
	if revokesKey {
		return c.submitRevocation(ctx, write)
	}
	result, err := c.swaps.commitOperations(ctx, commandPrefix+write.stream, clientv3.OpTxn(write.conditions, write.writes, nil))
	return err == nil && result.responses[0].GetResponseTxn().Succeeded, err
}
