package metadata

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// coldStartKey has the time of etcd's last cold start in microseconds. After a cold start etcd may be an old copy of
// which no running node has evidence, so an epoch that starts without a seal assigns only higher numbers. Unlike
// Generation.NumberFloor, the value says nothing about the records below it.
const coldStartKey = keyRoot + "cold-start-floor"

// RaiseColdStartFloor stores now in coldStartKey, or the next value if the clock is behind that key. It
// leaves an etcd without a generation empty, so that a new cluster starts at number 1.
func RaiseColdStartFloor(ctx context.Context, member clientv3.KV, now time.Time) error {
	stored, err := member.Txn(ctx).Then(clientv3.OpGet(generationKey), clientv3.OpGet(coldStartKey)).Commit()
	if err != nil || getModRevision(stored.Responses[0]) == 0 {
		return err
	}
	floor, err := decodeRead[uint64](stored.Responses[1])
	if err != nil {
		return err
	}
	written, err := member.Txn(ctx).If(compareColdStartFloor(floor)).Then(clientv3.OpPut(coldStartKey, encodeValue(max(floor+1, uint64(max(now.UnixMicro(), 0)))))).Commit()
	if err != nil {
		return fmt.Errorf("raise the cold-start floor: %w", err)
	}
	if !written.Succeeded { // Another member has raised it.
		return RaiseColdStartFloor(ctx, member, now)
	}
	return nil
}

// compareColdStartFloor holds while coldStartKey has floor, which is 0 for an absent key.
func compareColdStartFloor(floor uint64) clientv3.Cmp {
	if floor == 0 {
		return compareRevision(coldStartKey, 0)
	}
	return clientv3.Compare(clientv3.Value(coldStartKey), "=", encodeValue(floor))
}

// getLostHistoryFloor returns a value above the epochs, the numbers and the count of key changes of any history that etcd may
// have lost. A revocation above it outranks the reports of a later restore. The caller must just have read from etcd.
func (c *Client) getLostHistoryFloor() uint64 {
	known := c.history.getHistory()
	return max(known.position.Generation.NumberFloor, known.coldStartFloor)
}
