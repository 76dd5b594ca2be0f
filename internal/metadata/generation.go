package metadata

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/timing"
)

// ErrHistoryLost indicates that etcd lacks changes that this node has seen. Its records could
// assign a segment number again, so the node stops using it.
var ErrHistoryLost = errors.New("etcd was emptied, rolled back or restored, or belongs to another cluster; " +
	"see `bitlark etcd restore --help`")

// Generation identifies the contents of etcd from the cluster's creation, or from one restore.
type Generation struct {
	ID string `json:"id"`
	// NumberFloor is above every segment number and epoch of all earlier generations.
	NumberFloor uint64 `json:"number_floor"`
}

// Position is the newest state of etcd that a node has seen.
type Position struct {
	Generation Generation `json:"generation"`
	Revision   int64      `json:"revision"`
}

// GetPosition is valid after WaitForRegistration.
func (c *Client) GetPosition() Position {
	revision, _ := c.endpoints.history.getRevision() // The revision is valid with an error too.
	return Position{Generation: *c.generation.Load(), Revision: revision}
}

func (g *Generation) newStreamRecord(stream string) StreamRecord {
	record := StreamRecord{Stream: stream}
	if floor := g.NumberFloor; floor > 0 {
		record.Epoch, record.Ceiling, record.ExpiredThrough, record.FirstNumber = floor, floor, floor, floor+1
	}
	return record
}

// joinGeneration waits for etcd, and adopts its generation if that continues the node's position.
func (c *Client) joinGeneration(ctx context.Context) error {
	previous := c.GetPosition()
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for {
		c.endpoints.history.resetHistory() // Revisions of different generations are not comparable.
		current, err := c.readPosition(ctx, previous.Generation.ID == "")
		if err != nil {
			if !timing.SleepFor(ctx, retryDelay) {
				return nil
			}
			failureLog.Do(func() { c.logger.Warn("waiting for etcd; check etcd-endpoints and secret-file", "error", err) })
			continue
		}
		isContinued := current.Generation == previous.Generation && current.Revision >= previous.Revision
		if previous.Generation.ID != "" && !isContinued && current.Generation.NumberFloor <= previous.Generation.NumberFloor {
			return fmt.Errorf("data-dir has seen generation %q at revision %d, but etcd has %q at %d: %w",
				previous.Generation.ID, previous.Revision, current.Generation.ID, current.Revision, ErrHistoryLost)
		}
		c.generation.Store(&current.Generation)
		return nil
	}
}

// readPosition creates the first generation of an empty etcd if mayCreate is true.
func (c *Client) readPosition(ctx context.Context, mayCreate bool) (Position, error) {
	read := clientv3.OpGet(generationKey)
	for {
		response, err := c.endpoints.commitOperations(ctx, read)
		if err != nil {
			return Position{}, err
		}
		generation, err := decodeRead[Generation](response.Responses[0])
		if err != nil || generation.ID != "" || !mayCreate {
			return Position{Generation: generation, Revision: response.Header.Revision}, err
		}
		isAbsent := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(generationKey), "=", 0)}
		create := []clientv3.Op{clientv3.OpPut(generationKey, encodeValue(Generation{ID: rand.Text()}))}
		if _, err := c.endpoints.commitOperations(ctx, clientv3.OpTxn(isAbsent, create, nil)); err != nil {
			return Position{}, err
		}
	}
}

// checkGeneration verifies a read of generationKey.
func (c *Client) checkGeneration(read *etcdserverpb.ResponseOp) error {
	actual, err := decodeRead[Generation](read)
	if expected := *c.generation.Load(); err == nil && actual != expected {
		return c.endpoints.history.recordLoss(fmt.Errorf("etcd has generation %q, expected %q: %w", actual.ID, expected.ID, ErrHistoryLost))
	}
	return err
}

// decodeRead returns the value of a read of one key, or the zero value if the key is absent.
func decodeRead[T any](read *etcdserverpb.ResponseOp) (value T, err error) {
	if entries := read.GetResponseRange().Kvs; len(entries) > 0 {
		return decodeValue[T](entries[0].Key, entries[0].Value)
	}
	return value, nil
}

// historyGuard detects that etcd's revision has gone backwards. After a loss every request fails,
// so the node behaves as during an etcd outage: running broadcasts and viewers continue.
type historyGuard struct {
	mu       sync.Mutex // Guards the fields below.
	revision int64
	loss     error
}

func (g *historyGuard) getRevision() (revision int64, loss error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.revision, g.loss
}

func (g *historyGuard) observeRevision(revision int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.revision = max(g.revision, revision)
}

func (g *historyGuard) resetHistory() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.revision, g.loss = 0, nil
}

// recordLoss returns loss.
func (g *historyGuard) recordLoss(loss error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.loss = loss
	return loss
}

// checkResponse compares a linearizable response with the revision that was known before its
// request. It ignores other responses.
func (g *historyGuard) checkResponse(response any, knownRevision int64) error {
	var revision int64
	switch typed := response.(type) {
	case *clientv3.GetResponse:
		revision = typed.Header.Revision
	case *clientv3.TxnResponse:
		revision = typed.Header.Revision
	default:
		return nil
	}
	if revision < knownRevision {
		return g.recordLoss(fmt.Errorf("etcd is at revision %d, expected at least %d: %w", revision, knownRevision, ErrHistoryLost))
	}
	g.observeRevision(revision)
	return nil
}
