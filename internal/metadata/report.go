package metadata

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

// statusDelayPerMember limits a fleet to 1,000 reads of the RecoveryStatus a second.
const statusDelayPerMember = time.Millisecond

// recoveryView is one node's knowledge of the recovery. The zero value is that of PhaseNormal.
type recoveryView struct {
	status atomic.Pointer[RecoveryStatus]
}

func (v *recoveryView) getStatus() RecoveryStatus {
	if status := v.status.Load(); status != nil {
		return *status
	}
	return RecoveryStatus{}
}

// GetRoundID identifies the current collection of reports. It returns "" unless etcd is fenced.
func (c *Client) GetRoundID() string { return c.recovery.getStatus().round.getID() }

// CheckHistoryIntact returns nil, or ErrHistoryLost with the missing servers and the operator's next step. It does not block.
func (c *Client) CheckHistoryIntact() error {
	if c.IsHistoryLost() {
		return fenceError{c.recovery.getStatus()}
	}
	return nil
}

// CheckFormerServersReported is CheckHistoryIntact, but also returns nil for a fenced etcd that has the takedowns and the
// registration of every former server. A server that has started in the fence may then serve. After a restore
// request it stays out of service, because the last report makes every node restart.
func (c *Client) CheckFormerServersReported() error {
	if status := c.recovery.getStatus(); status.Phase == PhaseFenced && status.MissingCount == 0 && status.round.fence.ID == c.GetFenceID() {
		return nil
	}
	return c.CheckHistoryIntact()
}

// followRecovery keeps c.recovery current, and does the part of the recovery that every node does, until ctx ends.
func (c *Client) followRecovery(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { c.repeatInFence(ctx, c.updateRecoveryStatus) })
	contributedRoundID := ""
	c.repeatInFence(ctx, func(ctx context.Context) error {
		status := c.recovery.getStatus()
		isOpen := status.Phase == PhaseFenced || status.Phase == PhaseCollecting
		if isOpen && status.round.getID() != contributedRoundID && c.self.Load().Role != cluster.RoleServer {
			if err := c.writeNodeStateBack(ctx, status.round); err != nil {
				return err
			}
			contributedRoundID = status.round.getID()
		}
		return c.mergeIfComplete(ctx, status)
	})
}

// repeatInFence calls step periodically while etcd is fenced.
func (c *Client) repeatInFence(ctx context.Context, step func(context.Context) error) {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for timing.SleepFor(ctx, max(retryDelay, time.Duration(c.members.countMembers())*statusDelayPerMember)) {
		if c.GetFenceID() == "" {
			continue
		}
		if err := step(ctx); err != nil && ctx.Err() == nil {
			failureLog.Do(func() { c.logger.Warn("a step of etcd's recovery has failed and will be repeated", "error", err) })
		}
	}
}

func (c *Client) updateRecoveryStatus(ctx context.Context) error {
	status, err := c.readRecoveryStatus(ctx, maxNamedServerCount)
	switch {
	case err != nil:
	case status.round.fence.ID == c.GetFenceID():
		c.recovery.status.Store(&status)
	default:
		notify.SendSignal(c.checkNeeded)
	}
	return err
}

// writeNodeStateBack gives the fenced etcd the servers and the stream keys that this node knows.
func (c *Client) writeNodeStateBack(ctx context.Context, current round) error {
	retained := c.GetRetainedHistory()
	servers := newServerAddresses(retained.Servers, retained.ServerAddresses)
	for _, server := range c.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions) {
		servers.addServer(server.ID, server.PeerAddress)
	}
	if err := c.addFormerServers(ctx, current, servers); err != nil {
		return err
	}
	if err := c.republishKeys(ctx, current.getOpenFence()); err != nil {
		return fmt.Errorf("write the stream keys back: %w", err)
	}
	if len(retained.Servers) == 0 {
		return nil
	}
	return c.storeReport(ctx, current, UnknownServers)
}

// SubmitReport writes back what this package retains, and then states that this server has nothing more. The caller must
// have written back its own state since GetRoundID has returned roundID.
func (c *Client) SubmitReport(ctx context.Context, roundID string) error {
	current := c.recovery.getStatus().round
	if current.getID() != roundID {
		return errGenerationChanged
	}
	if err := c.writeNodeStateBack(ctx, current); err != nil {
		return err
	}
	if current.getPhase() != PhaseFenced { // Only the next generation reads the ends.
		if err := c.writeEndsBack(ctx, current); err != nil {
			return err
		}
	}
	return c.storeReport(ctx, current, c.self.Load().ID)
}
