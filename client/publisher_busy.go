package client

import (
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// busyNodes has the nodes that have refused the start of the broadcast for lack of capacity. Without it, each
// segment would be offered to all of them again. It is safe for concurrent use.
type busyNodes struct {
	byURL sync.Map // Base URL to busyNode.
}

type busyNode struct {
	retryAt time.Time
	refusal error
}

func (b *busyNodes) recordFailure(baseURL string, retryAt time.Time, err error) {
	if hasProblemType(err, api.ProblemNoCapacity) {
		b.byURL.Store(baseURL, busyNode{retryAt, err})
	}
}

// restoreRetryTimes applies the current refusals to nodes, which correspond to baseURLs. It returns one of them, or nil.
func (b *busyNodes) restoreRetryTimes(baseURLs []string, nodes []uploadNodeState) (refusal error) {
	for index, baseURL := range baseURLs {
		value, _ := b.byURL.Load(baseURL)
		if busy, _ := value.(busyNode); time.Now().Before(busy.retryAt) {
			nodes[index].retryAt, nodes[index].isBusy, refusal = busy.retryAt, true, busy.refusal
		}
	}
	return refusal
}

// hasRefusal reports whether a node has refused a request for lack of capacity since the last acknowledgement.
func (b *busyNodes) hasRefusal() bool {
	for range b.byURL.Range {
		return true
	}
	return false
}
