package store

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// ColdStartKey has the time of etcd's last cold start in microseconds. After a cold start etcd may be an old copy of
// which no running node has evidence, so an epoch that starts without a seal assigns only higher numbers. Unlike
// Generation.MinNumber, the value says nothing about the records below it.
const ColdStartKey = KeyRoot + "cold-start-floor"

// RaiseColdStartMinimum stores now in ColdStartKey, or the next value if the clock is behind that key. It
// leaves an etcd without a generation empty, so that a new cluster starts at number 1.
func RaiseColdStartMinimum(ctx context.Context, member clientv3.KV, now time.Time) error {
	stored, err := member.Txn(ctx).Then(clientv3.OpGet(GenerationKey), clientv3.OpGet(ColdStartKey)).Commit()
	if err != nil || GetModRevision(stored.Responses[0]) == 0 {
		return err
	}
	minNumber, err := DecodeRead[uint64](stored.Responses[1])
	if err != nil {
		return err
	}
	written, err := member.Txn(ctx).If(CompareColdStartMinimum(minNumber)).Then(buildColdStartWrite(minNumber, now)).Commit()
	if err != nil {
		return fmt.Errorf("raise the cold-start minimum: %w", err)
	}
	if !written.Succeeded { // Another member has raised it.
		return RaiseColdStartMinimum(ctx, member, now)
	}
	return nil
}

func buildColdStartWrite(minNumber uint64, now time.Time) clientv3.Op {
	return clientv3.OpPut(ColdStartKey, EncodeValue(max(minNumber+1, uint64(max(now.UnixMicro(), 0)))))
}

// CompareColdStartMinimum holds while ColdStartKey has minNumber, which is 0 for an absent key.
func CompareColdStartMinimum(minNumber uint64) clientv3.Cmp {
	if minNumber == 0 {
		return CompareRevision(ColdStartKey, 0)
	}
	return clientv3.Compare(clientv3.Value(ColdStartKey), "=", EncodeValue(minNumber))
}

// GetLostHistoryBound returns a value above the epochs, the numbers and the count of key changes of any history that etcd may
// have lost. A revocation above it outranks the reports of a later restore. The caller must just have read from etcd.
func (c *Conn) GetLostHistoryBound() uint64 {
	known := c.GetHistory()
	return max(known.Position.Generation.MinNumber, known.ColdStartMinimum)
}
