package metadata

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protodelim"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/timing"
)

// RelayProtocol is the peer protocol of ServeRelay. In a large fleet only one node of each region, the
// relay, watches the membership in etcd, so etcd's work is linear in the nodes (journal/etcd-access.md).
//
// A subscriber sends its revision. The relay sends results of memberTable.listChanges, at least one in
// each store.LeaseRenewalInterval, for as long as its own watch is reliable.
const RelayProtocol = "membership"

const maxRelayMessageBytes = 256 << 20

var errNoRelay = errors.New("the fleet is small, or this node is the relay")

// FollowRelay updates the members from the relay of this node's region, and returns the revision that they
// then have. It returns when this node must watch etcd itself. It replaces a relay that fails.
func (c *Membership) FollowRelay(ctx context.Context, revision int64) int64 {
	const maxRelayCount = 2 // The stored relay and its replacement.
	var failedRevision int64
	for range maxRelayCount {
		if c.dialMember == nil || (revision != 0 && c.members.countMembers() < largeFleetMemberCount) {
			break
		}
		relay, keyRevision, err := c.electRelay(ctx, failedRevision)
		if err != nil {
			break
		}
		failedRevision, err = keyRevision, c.receiveChanges(ctx, relay, &revision)
		c.logger.Debug("membership subscription ended", "relay", relay.ID, "error", err)
	}
	return revision
}

// electRelay returns the relay and the revision of its key. This node becomes the relay if the key is
// absent or has failedRevision.
func (c *Membership) electRelay(ctx context.Context, failedRevision int64) (relay cluster.Member, keyRevision int64, err error) {
	self := c.self.Load()
	key := relayPrefix + self.Region
	result, err := c.etcd.CommitAtPosition(ctx, store.ReadAccess, clientv3.OpGet(key),
		clientv3.OpGet(store.MemberPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()))
	if err != nil {
		return relay, 0, err
	}
	if result.Responses[1].GetResponseRange().Count < largeFleetMemberCount {
		return relay, 0, errNoRelay
	}
	read := result.Responses[0]
	if store.GetModRevision(read) == failedRevision {
		address := cluster.Member{ID: self.ID, PeerAddress: self.PeerAddress}
		claim := store.NewConditionalWrite(key, failedRevision, clientv3.OpPut(key, store.EncodeValue(address)))
		if result, err = c.etcd.CommitAtPosition(ctx, store.WriteAccess, claim, clientv3.OpGet(key)); err != nil {
			return relay, 0, err
		}
		read = result.Responses[1]
	}
	if relay, err = store.DecodeRead[cluster.Member](read); relay.ID == self.ID {
		err = errNoRelay
	}
	return relay, store.GetModRevision(read), err
}

// receiveChanges applies the messages of relay and advances revision. It never returns nil.
func (c *Membership) receiveChanges(ctx context.Context, relay cluster.Member, revision *int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection, err := c.dialMember(ctx, relay, RelayProtocol)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	extendDeadline(connection)
	if err := binary.Write(connection, binary.BigEndian, revision); err != nil {
		return err
	}
	defer c.isSubscribed.Store(false)
	for reader := bufio.NewReader(connection); c.etcd.GetFenceID() == ""; extendDeadline(connection) {
		changes := new(etcdserverpb.WatchResponse)
		if err := (protodelim.UnmarshalOptions{MaxSize: maxRelayMessageBytes}).UnmarshalFrom(reader, changes); err != nil {
			return err
		}
		c.isSubscribed.Store(true)
		if changes.GetHeader().GetRevision() > *revision {
			*revision = changes.Header.Revision
			c.members.applyChanges(changes.Events, *revision, changes.Created)
		}
	}
	return ErrHistoryLost
}

// ServeRelay serves the connections of RelayProtocol until ctx ends. It must run beside Run.
func (c *Membership) ServeRelay(ctx context.Context, listener net.Listener) error {
	var subscriptions sync.WaitGroup
	defer subscriptions.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		connection, err := listener.Accept()
		if err != nil {
			return nil //nolint:nilerr // A protocol listener fails only once it is closed.
		}
		subscriptions.Go(func() { c.sendChanges(ctx, connection) })
	}
}

func (c *Membership) sendChanges(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { connection.Close() })
	extendDeadline(connection)
	var revision int64
	err := binary.Read(connection, binary.BigEndian, &revision)
	// A subscriber relays nothing, so subscriptions form no cycle.
	for err == nil && !c.isSubscribed.Load() && !c.isContactLate() && c.etcd.GetHistory().Loss == nil {
		changes, changed := c.members.listChanges(revision)
		if changes.Header.Revision != 0 {
			extendDeadline(connection)
			if _, err := protodelim.MarshalTo(connection, changes); err != nil {
				return
			}
		}
		revision = max(revision, changes.Header.Revision)
		err = timing.WaitForChange(ctx, changed, store.LeaseRenewalInterval)
	}
}

func extendDeadline(connection net.Conn) {
	_ = connection.SetDeadline(time.Now().Add(maxContactGap)) // It fails only on a closed connection.
}
