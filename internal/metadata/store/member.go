package store

import (
	"context"
	"net"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

// WindowBytes is the flow control window of both ends, and the limit of gRPC's dynamic one. With that, each end answers
// nearly every message with a ping to measure the path.
const WindowBytes = 16 << 20

// connection tracks the connection to one etcd member. A member can lose data only in a restart,
// which closes it.
type connection struct {
	uptime *uptimeMonitor

	mu sync.Mutex
	// answeringSince is the time of the first answer after the newest dial, or zero.
	answeringSince time.Time
}

func (c *connection) listDialOptions(dial func(context.Context, string) (net.Conn, error)) []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			c.mu.Lock()
			if !c.answeringSince.IsZero() {
				c.uptime.changeCount.Add(1)
			}
			c.answeringSince = time.Time{}
			c.mu.Unlock()
			return dial(ctx, address)
		}),
		grpc.WithConnectParams(grpc.ConnectParams{ // A running node must be back early in the FencingDelay.
			Backoff:           backoff.Config{BaseDelay: FencingDelay / 10, Multiplier: 1.6, Jitter: 0.2, MaxDelay: FencingDelay / 4},
			MinConnectTimeout: RequestTimeout / 2,
		}),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(WindowBytes), grpc.WithStaticConnWindowSize(WindowBytes),
		grpc.WithPerRPCCredentials(coldStartCheck{c}),
	}
}

func (c *connection) hasAnswered() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.answeringSince.IsZero()
}

// recordAnswer returns answeringSince.
func (c *connection) recordAnswer() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answeringSince.IsZero() {
		c.answeringSince = time.Now()
		c.uptime.changeCount.Add(1)
	}
	return c.answeringSince
}

// holdConnection keeps a member connected until ctx ends, so that its FencingDelay has passed before
// a takeover needs it. Each new connection causes a check of the history.
func (c *Conn) holdConnection(ctx context.Context, member *clientv3.Client) {
	for ok := true; ok; ok = timing.SleepFor(ctx, FollowInterval) {
		if _, err := member.Get(ctx, GenerationKey, clientv3.WithCountOnly()); err == nil {
			c.connections[member].recordAnswer()
			notify.SendSignal(c.CheckNeeded)
			member.ActiveConnection().WaitForStateChange(ctx, connectivity.Ready)
		}
	}
}
