package metadata

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

const (
	leaseTTLSeconds = 10
	// LeaseRenewalInterval is the period at which GetLastContact advances while etcd is reachable.
	LeaseRenewalInterval = 2 * time.Second
	// rosterDelayPerMember spaces roster rebuilds, so a fleet that starts at once spends a
	// bounded share of each node's CPU on them: 0.6 s between rebuilds at 1,200 members.
	rosterDelayPerMember = 500 * time.Microsecond
	// From largeFleetMemberCount members, nodes use a relay, and a watch pauses for the same time after each
	// message. The whole fleet then receives at most one message in each rosterDelayPerMember.
	largeFleetMemberCount = 100
)

// ErrMemberLive indicates that a node is running, or has stopped within the lease TTL.
var ErrMemberLive = errors.New("node holds its etcd lease")

// GetRoster returns the last known membership. It stays unchanged while etcd is unreachable, and
// ignores expired leases while this node's own renewals are late.
func (c *Client) GetRoster() *cluster.Roster { return c.roster.Load() }

// GetLastContact returns when this node sent the last lease renewal that etcd's leader confirmed.
func (c *Client) GetLastContact() time.Time {
	return c.suspensions.GetHistory().BackdateTime(*c.lastContact.Load())
}

// SetDraining publishes, in the background, that this node hands its work to other nodes.
func (c *Client) SetDraining() {
	c.updateSelf(func(self *cluster.Member) { self.Draining = true })
}

// SetCertificateUnusable publishes cluster.Member.CertificateUnusable in the background.
func (c *Client) SetCertificateUnusable(isUnusable bool) {
	c.updateSelf(func(self *cluster.Member) { self.CertificateUnusable = isUnusable })
}

func (c *Client) updateSelf(update func(self *cluster.Member)) {
	for isStored := false; !isStored; {
		previous := c.self.Load()
		updated := *previous
		update(&updated)
		isStored = c.self.CompareAndSwap(previous, &updated)
	}
	notify.SendSignal(c.selfChanged)
}

// RemoveMember deletes the registration of a node that has left the cluster permanently. In a fence that replaces the
// report of a server. It returns ErrMemberLive while the node holds its lease or answers. It obeys the api.Command of ctx.
func (c *Client) RemoveMember(ctx context.Context, id cluster.NodeID) error {
	if err := c.deleteRegistration(ctx, id); err != nil && !errors.Is(err, ErrNotFormerServer) {
		return fmt.Errorf("remove member %q: %w", id, err)
	}
	return nil
}

func (c *Client) deleteRegistration(ctx context.Context, id cluster.NodeID) error {
	memberKey := memberPrefix + string(id)
	for {
		current, err := c.readRegistration(ctx, id)
		if err != nil {
			return err
		}
		if getModRevision(current[memberKey]) == 0 { // The roster of a running node keeps the members that etcd has lost.
			return c.RemoveFormerServers(ctx, id)
		}
		if getModRevision(current[leasePrefix+string(id)]) != 0 {
			return ErrMemberLive
		}
		member, err := decodeRead[cluster.Member](current[memberKey])
		if err != nil {
			return err
		}
		if err := api.GetCommand(ctx).CheckVersion(FormatMemberVersion(member)); err != nil {
			return err
		}
		if c.IsHistoryLost() && member.Role == cluster.RoleServer {
			return c.RemoveFormerServers(ctx, id)
		}
		if err := c.checkProcessStopped(ctx, id, member.PeerAddress); err != nil {
			return err
		}
		writes := []clientv3.Op{clientv3.OpDelete(memberKey), clientv3.OpPut(removalPrefix+string(id), "")}
		result, err := c.commitMembership(ctx, writeAccess, clientv3.OpTxn(current.compareUnchanged(), writes, nil))
		if err != nil || result.responses[0].GetResponseTxn().Succeeded {
			return err
		}
	}
}

// checkProcessStopped returns ErrMemberLive if any process of node id answers at one of addresses.
// One that cannot reach etcd has no lease, and after a restart no registration of its BootID.
func (c *Client) checkProcessStopped(ctx context.Context, id cluster.NodeID, addresses ...string) error {
	if c.isRunning == nil {
		return nil
	}
	var probes errgroup.Group
	for _, address := range addresses {
		probes.Go(func() error {
			if c.isRunning(ctx, cluster.Member{ID: id, PeerAddress: address}) {
				return ErrMemberLive
			}
			return nil
		})
	}
	return probes.Wait()
}

// FormatMemberVersion returns the version of member for an api.Command. It changes with each restart.
func FormatMemberVersion(member cluster.Member) string {
	return strconv.FormatUint(uint64(member.BootID), 16)
}

// followMembers rebuilds the roster after each batch of membership changes.
func (c *Client) followMembers(ctx context.Context) {
	_, changed := c.members.listMembers()
	var watchLoop sync.WaitGroup
	defer watchLoop.Wait()
	watchLoop.Go(func() { c.followPrefix(ctx, nodePrefix, memberFollower{c, c.members}, nil) })
	markRegistered := sync.OnceFunc(func() { close(c.registered) })
	self := c.self.Load()
	var recheck <-chan time.Time // Not nil while the roster ignores an expiry.
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-recheck:
		}
		var members []cluster.Member
		revision := c.members.getRevision()
		members, changed = c.members.listMembers()
		if recheck = nil; !c.isExpiryReliable() && keepMembersLive(members, c.GetRoster()) {
			recheck = time.After(LeaseRenewalInterval)
		}
		roster := cluster.NewRoster(members)
		c.roster.Store(roster)
		c.members.rosterRevision.Store(revision)
		if member, _ := roster.GetMember(self.ID); member.Live && member.BootID == self.BootID {
			markRegistered()
		} else if member.Live && c.isRegistered() {
			notify.SendSignal(c.selfChanged) // The next registration tells whether the ID is lost.
		}
		timing.SleepFor(ctx, time.Duration(len(members))*rosterDelayPerMember)
	}
}

// keepMembersLive marks each member as live whose process is live in previous. It reports whether
// that changed a member.
func keepMembersLive(members []cluster.Member, previous *cluster.Roster) (isChanged bool) {
	for index, member := range members {
		if known, _ := previous.GetMember(member.ID); !member.Live && known.Live && known.BootID == member.BootID {
			members[index].Live, isChanged = true, true
		}
	}
	return isChanged
}

// memberFollower is the fleetObserver of nodePrefix.
type memberFollower struct {
	*Client
	*memberTable
}

func (f memberFollower) getWatchPause() time.Duration {
	if memberCount := f.countMembers(); memberCount >= largeFleetMemberCount {
		return time.Duration(memberCount) * rosterDelayPerMember
	}
	return 0
}
