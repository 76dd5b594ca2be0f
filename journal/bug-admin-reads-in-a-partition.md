# Admin reads in a partition were stale without a mark, and slow

**Found by** model-run fault tests: a list without a live stream in 4 of 10 partitions, and a status of 4.6 s. Figures below are in virtual time.

## No mark

`listStreams` ignored a failed wait for etcd. So did a live stream's health and status. The cluster status never waited, and a server that had registered during the partition got 404.

| Option | Result |
|---|---|
| 503 for each unconfirmed read | Rejected. Broadcasts continue without etcd, the manual promised the last known list, and an operator needs the status most in an outage |
| Reuse `incomplete` | Rejected. It is set while any node is down, and an empty list has no element to carry it |
| **`unconfirmed` in each body; 503 for an unconfirmed absence** | Chosen |

`Admin.ListStreams` returns only elements, so it marks all of them, and returns an error for an unconfirmed empty list. That error and the 503 for an unknown server are the whole cost in availability.
An independent, model-run test of operations got that error although another directory node was healthy, because the client made it after its loop over the nodes. It now tries the next node (`TestListStreamsTriesTheNextNodeAfterAnUnconfirmedEmptyList`).
The wait covers the watch of stream records. The members have a watch of their own, which can resume slightly later.

## Timeouts added up

A silent region cost 1.5 s for each of two directory nodes, 1.5 s for a direct poll, and in the status 1.5 s for a second round. The list waited up to 1.6 s for etcd before those.

| Read, with one silent region | Before | After |
|---|---|---|
| Status | 6 s | At most 1.9 s |
| List; health | 4.5 s | At most 1.9 s |

The second directory node is now called after 0.4 s, and the direct poll starts after 1.1 s. The second round omits a region in which no node has answered, and the wait for etcd runs concurrently.
Starting all attempts at once would need 1.5 s, but every status would dial every node of the fleet. The cost: behind silent directory nodes, a server has 0.8 s to answer instead of 1.5 s.

`internal/admin/partition_test.go` has the tests.
