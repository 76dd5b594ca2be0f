package admin

import (
	"context"
	"fmt"
	"sync"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// voterDelay is the silence of a holder after which the voters are informed too.
const voterDelay = timeouts.PathAllowance

// waitForEvidence returns nil once the servers of the stream have confirmed revocation. A rotation also awaits an
// unconfirmed takedown, because its key starts a broadcast whose record names none of those servers.
func (r Revoker) waitForEvidence(ctx context.Context, revocation metadata.Revocation, isTakedown bool) error {
	if record := revocation.Unconfirmed; record.Revision != 0 {
		err := repeatUntilConfirmed(ctx, func() *evidence {
			found := r.collectEvidence(ctx, revocation, evidence{record: record, groups: record.ListLeaseGroups()})
			revocation.NeedsVote = found.areLeasesExpired // A vote is final, so a pair with a lease is not asked for one.
			return found
		})
		if err != nil {
			return err
		}
		_ = r.ConfirmTakedown(ctx, revocation) // After an error, the next call collects the evidence again.
	}
	if isTakedown || !revocation.Record.Live { // The next broadcast needs a new record, with which its owner reads the key.
		return nil
	}
	isRepeated := false
	return repeatUntilConfirmed(ctx, func() *evidence {
		if isRepeated { // A failover may have replaced an unresponsive owner.
			if current, err := r.ReadRevocation(ctx, revocation.Stream); err == nil && current.Record.Owner.ID != "" {
				revocation = current
			}
		}
		isRepeated = true
		return r.collectEvidence(ctx, revocation, evidence{record: revocation.Record})
	})
}

func repeatUntilConfirmed(ctx context.Context, collect func() *evidence) error {
	var unresponsiveIDs []cluster.NodeID
	for isFirst := true; ; isFirst = false {
		found := collect()
		if found.isSufficient() {
			return nil
		}
		if ctx.Err() == nil || isFirst { // The end of ctx makes every server seem silent.
			unresponsiveIDs = found.listUnresponsiveIDs()
		}
		if !timing.SleepFor(ctx, deliveryRetryDelay) {
			return fmt.Errorf("%w: the servers %q do not answer, and may still save or serve stream %q; start them, or run `bitlark remove` for those that have stopped permanently",
				errUnconfirmed, unresponsiveIDs, found.record.Stream)
		}
	}
}

// collectEvidence sends revocation to the servers that required names, until the evidence suffices or deliveryTimeout has passed.
func (r Revoker) collectEvidence(ctx context.Context, revocation metadata.Revocation, required evidence) *evidence {
	found := &required
	revocation.Epoch, found.roster, found.acks = found.record.Epoch, r.GetRoster(), make(map[cluster.NodeID]revocationAck)
	if r.collectAcks(ctx, revocation, found); !found.isSufficient() {
		r.readRegistrations(ctx, found)
	}
	return found
}

// collectAcks reaches each holder both directly and through its partner.
func (r Revoker) collectAcks(ctx context.Context, revocation metadata.Revocation, found *evidence) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	var mu sync.Mutex // Guards found.
	requestAck := func(via, to cluster.NodeID) {
		answer, err := sendRevocation(ctx, r.Transport, revocation, via, to)
		if err != nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if found.acks[to] = answer; found.isSufficient() {
			cancel()
		}
	}
	var requests sync.WaitGroup
	processes, partners := found.listServers()
	for _, process := range processes {
		partner, isHolder := partners[process.ID]
		if isHolder {
			requests.Go(func() { requestAck(partner, process.ID) })
		}
		requests.Go(func() {
			if isHolder || timing.SleepFor(ctx, voterDelay) {
				requestAck(process.ID, process.ID)
			}
		})
	}
	requests.Wait()
}

// readRegistrations adds the removals and the holders' leases to found. The roster may be outdated, so etcd decides.
func (r Revoker) readRegistrations(ctx context.Context, found *evidence) {
	processes, _ := found.listServers()
	expiredCount := 0
	for _, process := range processes {
		isHolder := process == found.record.Owner || process == found.record.Backup
		if _, isMember := found.roster.GetMember(process.ID); isMember && !isHolder {
			continue
		}
		isRemoved, hasLease, err := r.ReadHolderState(ctx, process)
		if err != nil {
			return
		}
		if isRemoved {
			found.removedIDs = append(found.removedIDs, process.ID)
		}
		if isHolder && !hasLease {
			expiredCount++
		}
	}
	found.areLeasesExpired = expiredCount == holderCount
}
