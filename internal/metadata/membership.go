package metadata

import (
	"context"
	"fmt"
	"maps"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/host/suspension"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// rosterDelayPerMember spaces roster rebuilds, so a fleet that starts at once spends a
	// bounded share of each node's CPU on them: 0.6 s between rebuilds at 1,200 members.
	rosterDelayPerMember = 500 * time.Microsecond
	// From largeFleetMemberCount members, nodes use a relay, and a watch pauses for the same time after each
	// message. The whole fleet then receives at most one message in each rosterDelayPerMember.
	largeFleetMemberCount = 100
)

// Membership registers this node under a lease, and follows the registrations of all nodes.
type Membership struct {
	subject
	isRunning  func(context.Context, cluster.Member) bool
	hasStopped func(context.Context, cluster.Member) bool
	dialMember func(context.Context, cluster.Member, string) (net.Conn, error)
	// hasStartedEmpty is true if Options.Position is zero.
	hasStartedEmpty bool
	// predecessorBootID is the result of GetPredecessorBootID.
	predecessorBootID atomic.Uint64

	self        atomic.Pointer[cluster.Member]
	selfChanged chan struct{} // Makes the node register again.
	// registration serializes the writes of this node's record. Each must have loaded self after the previous one has updated it.
	registration *semaphore.Weighted
	lastContact  atomic.Pointer[time.Time]
	suspensions  *suspension.Detector
	// lateContactAt is the end of the latest gap of more than maxContactGap between two contacts.
	lateContactAt atomic.Pointer[time.Time]
	resigned      chan struct{} // Closed by RevokeLeaseOnExit.

	members      *memberTable
	isSubscribed atomic.Bool // True while a relay updates members.
	roster       atomic.Pointer[cluster.Roster]
	registered   chan struct{} // Closed once the roster has this process.
	retained     *historyKeeper
}

func newMembership(shared subject, options Options, retained *historyKeeper) *Membership {
	membership := &Membership{
		subject: shared, isRunning: options.IsRunning, hasStopped: options.HasStopped, dialMember: options.DialMember,
		hasStartedEmpty: options.Position == Position{},
		selfChanged:     make(chan struct{}, 1), registration: semaphore.NewWeighted(1),
		suspensions: suspension.NewDetector(nil), resigned: make(chan struct{}),
		members:    &memberTable{logger: options.Logger, changed: make(chan struct{}), diskLosses: make(DiskLosses)},
		registered: make(chan struct{}), retained: retained,
	}
	maps.Copy(membership.members.diskLosses, options.RetainedHistory.DiskLosses)
	membership.self.Store(&options.Self)
	membership.lastContact.Store(new(time.Time))
	membership.lateContactAt.Store(new(time.Time))
	membership.roster.Store(cluster.NewRoster(nil))
	return membership
}

// GetRoster returns the last known membership. It stays unchanged while etcd is unreachable, and
// ignores expired leases while this node's own renewals are late.
func (c *Membership) GetRoster() *cluster.Roster { return c.roster.Load() }

// GetLastContact returns when this node sent the last lease renewal that etcd's leader confirmed.
func (c *Membership) GetLastContact() time.Time {
	return c.suspensions.GetHistory().BackdateTime(*c.lastContact.Load())
}

// SetDraining publishes, in the background, that this node hands its work to other nodes.
func (c *Membership) SetDraining() {
	c.updateSelf(func(self *cluster.Member) { self.Draining = true })
}

// SetCertificateUnusable publishes cluster.Member.CertificateUnusable in the background.
func (c *Membership) SetCertificateUnusable(isUnusable bool) {
	c.updateSelf(func(self *cluster.Member) { self.CertificateUnusable = isUnusable })
}

// SetDiskFault publishes cluster.Member.HasDiskFault in the background.
func (c *Membership) SetDiskFault(hasFault bool) {
	c.updateSelf(func(self *cluster.Member) { self.HasDiskFault = hasFault })
}

func (c *Membership) updateSelf(update func(self *cluster.Member)) {
	for isStored := false; !isStored; {
		previous := c.self.Load()
		updated := *previous
		update(&updated)
		isStored = c.self.CompareAndSwap(previous, &updated)
	}
	notify.SendSignal(c.selfChanged)
}

// checkProcessStopped returns ErrMemberLive if any process of node id answers at one of addresses.
// One that cannot reach etcd has no lease, and after a restart no registration of its BootID.
func (c *Membership) checkProcessStopped(ctx context.Context, id cluster.NodeID, addresses ...string) error {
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

// HasLostPredecessorDisk reports whether this server has replaced a registration with an empty data-dir. It requires WaitForRegistration.
func (c *Membership) HasLostPredecessorDisk() bool {
	return c.hasStartedEmpty && c.GetPredecessorBootID() != 0
}

// GetPredecessorBootID returns the process whose registration this one has replaced at its start, or 0. It requires WaitForRegistration.
func (c *Membership) GetPredecessorBootID() cluster.BootID {
	return cluster.BootID(c.predecessorBootID.Load())
}

// FormatMemberVersion returns the version of member for an api.Command. It changes with each restart.
func FormatMemberVersion(member cluster.Member) string {
	return strconv.FormatUint(uint64(member.BootID), 16)
}

// followMembers rebuilds the roster after each batch of membership changes.
func (c *Membership) followMembers(ctx context.Context) {
	_, changed := c.members.listMembers()
	var watchLoop sync.WaitGroup
	defer watchLoop.Wait()
	watchLoop.Go(func() { c.etcd.FollowPrefix(ctx, store.NodePrefix, memberFollower{c, c.members}, nil) })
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
		recheck = nil
		if !c.isExpiryReliable() && keepMembersLive(members, c.GetRoster()) {
			recheck = time.After(store.LeaseRenewalInterval)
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

// memberFollower is the fleetObserver of store.NodePrefix.
type memberFollower struct {
	*Membership
	*memberTable
}

func (f memberFollower) GetWatchPause() time.Duration {
	if memberCount := f.countMembers(); memberCount >= largeFleetMemberCount {
		return time.Duration(memberCount) * rosterDelayPerMember
	}
	return 0
}

// WaitForRegistration returns once GetRoster includes this process.
func (c *Membership) WaitForRegistration(ctx context.Context) error {
	select {
	case <-c.registered:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("register in etcd: %w", ctx.Err())
	}
}
