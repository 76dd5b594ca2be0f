package metadata

import (
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// compareHorizonAbove holds if 074a7c2 has deleted the writer keys up to revision. Their checkpoints count as present.
// Nothing raises the horizon now, because in a rolled-back etcd it would pass the checkpoints that prove the loss.
func compareHorizonAbove(revision int64) clientv3.Cmp {
	// etcd compares values as strings, so the stored revision is padded.
	return clientv3.Compare(clientv3.Value(horizonKey), ">", encodeValue(fmt.Sprintf("%020d", revision)))
}
