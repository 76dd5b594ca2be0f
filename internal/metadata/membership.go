package metadata

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

const (
	leaseTTLSeconds = 10
	// LeaseRenewalInterval is the period at which GetLastContact advances while etcd is reachable.
	LeaseRenewalInterval = 2 * time.Second
	// rosterDelayPerMember spaces roster rebuilds, so a fleet that starts at once spends a
	// bounded share of each node's CPU on them: 0.6 s between rebuilds at 1,200 members.
	rosterDelayPerMember = 500 * time.Microsecond
)

// GetRoster returns the last known membership. It stays unchanged while etcd is unreachable.
func (c *Client) GetRoster() *cluster.Roster { return c.roster.Load() }

// GetLastContact returns when this node sent the last lease renewal that etcd's leader confirmed.
func (c *Client) GetLastContact() time.Time { return *c.lastContact.Load() }

// SetDraining publishes, in the background, that this node hands its work to other nodes.
func (c *Client) SetDraining() {
	member := *c.self.Load()
	member.Draining = true
	c.self.Store(&member)
	signalChannel(c.selfChanged)
}

// RemoveMember deletes the registration of a node that has left the cluster for good.
func (c *Client) RemoveMember(ctx context.Context, id cluster.NodeID) error {
	if _, err := c.endpoints.commitOperations(ctx, clientv3.OpDelete(memberPrefix+string(id))); err != nil {
		return fmt.Errorf("remove member %q: %w", id, err)
	}
	return nil
}

func (c *Client) holdLease(ctx context.Context) {
	var lease clientv3.LeaseID
	var published *cluster.Member
	failureLog := rate.Sometimes{Interval: 30 * time.Second}
	for {
		sentAt := time.Now()
		delay := LeaseRenewalInterval
		renewed, err := c.renewLease(ctx, lease)
		if err == nil {
			c.lastContact.Store(&sentAt)
			if renewed != lease {
				lease, published = renewed, nil
			}
			if member := c.self.Load(); member != published {
				if err = c.publishMember(ctx, member, lease); err == nil {
					published = member
				}
			}
		}
		if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { c.logger.Warn("etcd lease renewal failed", "error", err) })
			delay = retryDelay
		}
		select {
		case <-ctx.Done():
			return
		case <-c.selfChanged:
		case <-time.After(delay):
		}
	}
}

// renewLease returns lease, or a new lease if it is absent or has expired. It always tries the
// nearest member first, so requests return there after that member recovers.
func (c *Client) renewLease(ctx context.Context, lease clientv3.LeaseID) (clientv3.LeaseID, error) {
	return callEtcdFrom(ctx, c.endpoints, 0, func(ctx context.Context, client *clientv3.Client) (clientv3.LeaseID, error) {
		if lease != clientv3.NoLease {
			if _, err := client.KeepAliveOnce(ctx, lease); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
				return lease, err
			}
		}
		granted, err := client.Grant(ctx, leaseTTLSeconds)
		if err != nil {
			return clientv3.NoLease, err
		}
		return granted.ID, nil
	})
}

func (c *Client) publishMember(ctx context.Context, member *cluster.Member, lease clientv3.LeaseID) error {
	_, err := c.endpoints.commitOperations(ctx,
		clientv3.OpPut(memberPrefix+string(member.ID), encodeValue(member)),
		clientv3.OpPut(leasePrefix+string(member.ID), encodeValue(member.BootID), clientv3.WithLease(lease)))
	return err
}

// followMembers rebuilds the roster after each batch of membership changes.
func (c *Client) followMembers(ctx context.Context) {
	follower := &memberFollower{client: c, changed: make(chan struct{}, 1)}
	var watchLoop sync.WaitGroup
	defer watchLoop.Wait()
	watchLoop.Go(func() { c.followPrefix(ctx, nodePrefix, follower, nil) })
	markRegistered := sync.OnceFunc(func() { close(c.registered) })
	self := c.self.Load()
	for {
		select {
		case <-ctx.Done():
			return
		case <-follower.changed:
		}
		members := follower.listMembers()
		roster := cluster.NewRoster(members)
		c.roster.Store(roster)
		if member, _ := roster.GetMember(self.ID); member.Live && member.BootID == self.BootID {
			markRegistered()
		}
		timing.SleepFor(ctx, time.Duration(len(members))*rosterDelayPerMember)
	}
}

type memberFollower struct {
	client  *Client
	changed chan struct{}

	mu      sync.Mutex // Guards the fields below.
	members map[string]cluster.Member
	leased  map[string]bool
}

func (f *memberFollower) resetKeys(entries []*mvccpb.KeyValue) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.members, f.leased = make(map[string]cluster.Member), make(map[string]bool)
	for _, entry := range entries {
		f.applyEntry(entry, true)
	}
	signalChannel(f.changed)
}

func (f *memberFollower) applyEvents(events []*clientv3.Event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, event := range events {
		f.applyEntry(event.Kv, event.Type == clientv3.EventTypePut)
	}
	signalChannel(f.changed)
}

func (f *memberFollower) applyEntry(entry *mvccpb.KeyValue, present bool) {
	if id, isLease := strings.CutPrefix(string(entry.Key), leasePrefix); isLease {
		f.leased[id] = present
		return
	}
	id := strings.TrimPrefix(string(entry.Key), memberPrefix)
	if !present {
		delete(f.members, id)
		return
	}
	member, err := decodeValue[cluster.Member](entry.Key, entry.Value)
	if err != nil {
		f.client.logger.Error("member record ignored", "error", err)
		return
	}
	f.members[id] = member
}

func (f *memberFollower) listMembers() []cluster.Member {
	f.mu.Lock()
	defer f.mu.Unlock()
	members := make([]cluster.Member, 0, len(f.members))
	for id, member := range f.members {
		member.Live = f.leased[id]
		members = append(members, member)
	}
	return members
}
