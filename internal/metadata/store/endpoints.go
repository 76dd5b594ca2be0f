package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/timing"
)

const (
	// MinHedgeDelay is above most cross-region etcd writes, and far below etcd's own 7 s timeout.
	MinHedgeDelay = 400 * time.Millisecond
	// FollowInterval is how often a waiting request checks whether to try another member.
	FollowInterval = MinHedgeDelay / 4
	// A hedge or two for each lease renewal, and a burst that takes all requests in flight to three more members.
	hedgesPerSecond = 1
	hedgeBurst      = 3 * (2*MaxBatchesInFlight + 2)
	RequestTimeout  = 10 * time.Second
)

// endpointSet has one etcd client for each member. A single client would spread requests over
// all members, including a paused or partitioned one, and each of those requests would hang.
type endpointSet struct {
	clients     []*clientv3.Client
	connections map[*clientv3.Client]*connection
	// preferred is the index of the member that last answered first.
	preferred  atomic.Int32
	hedgeDelay timing.HedgeDelay
	// hedgeLimiter keeps a slow etcd from receiving a multiple of its load.
	hedgeLimiter *rate.Limiter
	uptime       uptimeMonitor
}

func newEndpointSet(options Options) (*endpointSet, error) {
	if len(options.Endpoints) == 0 {
		return nil, errors.New("no etcd endpoint is configured")
	}
	set := &endpointSet{connections: make(map[*clientv3.Client]*connection), hedgeLimiter: rate.NewLimiter(hedgesPerSecond, hedgeBurst)}
	set.uptime.checkLock = semaphore.NewWeighted(1)
	dialOptions := []grpc.DialOption{grpc.WithPerRPCCredentials(endpointCountCredentials(len(options.Endpoints)))}
	if options.TLS != nil && options.TLS.ServerName != "" {
		// gRPC verifies the certificate against the authority, not against TLS.ServerName.
		dialOptions = append(dialOptions, grpc.WithAuthority(options.TLS.ServerName))
	}
	for _, endpoint := range options.Endpoints {
		tracked := &connection{uptime: &set.uptime}
		client, err := clientv3.New(clientv3.Config{
			Endpoints:            []string{endpoint},
			TLS:                  options.TLS,
			DialKeepAliveTime:    10 * time.Second,
			DialKeepAliveTimeout: 10 * time.Second,
			DialOptions:          append(tracked.listDialOptions(options.Dial), dialOptions...),
			Logger:               zap.NewNop(),
		})
		if err != nil {
			set.Close()
			return nil, fmt.Errorf("create etcd client for %q: %w", endpoint, err)
		}
		set.clients, set.connections[client] = append(set.clients, client), tracked
	}
	return set, nil
}

// GetCallLatency returns the recent mean time of a successful attempt.
func (c *endpointSet) GetCallLatency() time.Duration { return c.hedgeDelay.GetDelay(0) / 2 }

func (c *endpointSet) Close() {
	for _, client := range c.clients {
		client.Close()
	}
}

type etcdRequest[T any] func(ctx context.Context, client *clientv3.Client) (T, error)

// CallEtcd sends request to the preferred member first. See callEtcdFrom.
func CallEtcd[T any](ctx context.Context, set *Conn, request etcdRequest[T]) (T, error) {
	return callEtcdFrom(ctx, set, int(set.preferred.Load()), request)
}

// callEtcdFrom sends request to member firstIndex, and to one more member after each error and
// each hedge delay. A member without a leader holds the request until the election ends, so nothing
// polls. It returns the first success, so a write must obey the rule in write.go.
func callEtcdFrom[T any](ctx context.Context, set *Conn, firstIndex int, request etcdRequest[T]) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	type outcome struct {
		index    int
		response T
		err      error
		latency  time.Duration
	}
	outcomes := make(chan outcome, len(set.clients))
	inFlight := make([]bool, len(set.clients))
	var failedIndexes []int
	startAttempt := func(index int) {
		inFlight[index] = true
		go func() {
			startedAt := time.Now()
			response, err := request(ctx, set.clients[index])
			for errors.Is(err, rpctypes.ErrLeaderChanged) {
				response, err = request(ctx, set.clients[index])
			}
			outcomes <- outcome{index, response, err, time.Since(startedAt)}
		}()
	}
	nextIndex, hedgedAt := firstIndex, time.Now()
	// startNextAttempt tries the members in turn, and skips those that have not answered yet.
	startNextAttempt := func() {
		for range set.clients {
			index := nextIndex % len(set.clients)
			nextIndex++
			if !inFlight[index] {
				hedgedAt = time.Now()
				startAttempt(index)
				return
			}
		}
	}
	startNextAttempt()
	ticker := time.NewTicker(FollowInterval)
	defer ticker.Stop()
	for knownPreferred := set.preferred.Load(); ; {
		select {
		case result := <-outcomes:
			if result.err == nil {
				set.preferred.Store(int32(result.index))
				set.hedgeDelay.RecordLatency(result.latency)
				return result.response, nil
			}
			inFlight[result.index] = false
			if !slices.Contains(failedIndexes, result.index) {
				failedIndexes = append(failedIndexes, result.index)
			}
			if len(failedIndexes) == len(set.clients) || ctx.Err() != nil {
				return result.response, fmt.Errorf("etcd is unavailable: %w", result.err)
			}
			if nextIndex < firstIndex+len(set.clients) {
				startNextAttempt()
			}
		case <-ticker.C:
			isOverdue, preferred := time.Since(hedgedAt) >= set.hedgeDelay.GetDelay(MinHedgeDelay), set.preferred.Load()
			switch {
			case preferred != knownPreferred && isOverdue && !inFlight[preferred]:
				knownPreferred, hedgedAt = preferred, time.Now() // Another request has found a member that works.
				startAttempt(int(preferred))
			case isOverdue && slices.Contains(inFlight, false) && set.hedgeLimiter.Allow():
				startNextAttempt()
			}
		}
	}
}

// CommitOperations applies operations in one transaction. Each write must have its own condition.
func (c *Conn) CommitOperations(ctx context.Context, operations ...clientv3.Op) (*clientv3.TxnResponse, error) {
	return CallEtcd(ctx, c, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
		return client.Txn(ctx).Then(operations...).Commit()
	})
}

// CommitInBatches applies writes in transactions of up to MaxBatchSize.
func (c *Conn) CommitInBatches(ctx context.Context, writes []clientv3.Op) error {
	for _, batch := range SplitWrites(writes) {
		if _, err := c.CommitOperations(ctx, batch...); err != nil {
			return err
		}
	}
	return nil
}

// ReadKey performs a linearizable range read.
func (c *Conn) ReadKey(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return CallEtcd(ctx, c, func(ctx context.Context, client *clientv3.Client) (*clientv3.GetResponse, error) {
		return client.Get(ctx, key, options...)
	})
}

// GrantLease returns a lease of lifetime, rounded down to seconds. A further copy of the request only grants a lease without keys.
func (c *Conn) GrantLease(ctx context.Context, lifetime time.Duration) (*clientv3.LeaseGrantResponse, error) {
	return CallEtcd(ctx, c, func(ctx context.Context, client *clientv3.Client) (*clientv3.LeaseGrantResponse, error) {
		return client.Grant(ctx, int64(lifetime.Seconds()))
	})
}

// GetPreferredClient is for requests that are not safe to repeat.
// GetPreferredClient returns the client of the member that last answered first.
func (c *Conn) GetPreferredClient() *clientv3.Client {
	return c.clients[c.preferred.Load()]
}

// ListClients returns one client for each member, in the order of Options.Endpoints.
func (c *Conn) ListClients() []*clientv3.Client { return c.clients }
