package recovery

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

// statusDelayPerMember limits a fleet to 1,000 reads of the Status a second.
const statusDelayPerMember = time.Millisecond

// Participant is one node's part in the recovery.
type Participant struct {
	machine
	status atomic.Pointer[Status] // The latest that the node has read.
	// See GetInitializationChannels.
	uninitialized, joined chan struct{}
}

// NewParticipant returns a Participant in PhaseNormal. The caller must call JoinGeneration and then Run.
func NewParticipant(options Options) *Participant {
	participant := &Participant{machine: newMachine(options), uninitialized: make(chan struct{}), joined: make(chan struct{})}
	participant.status.Store(new(Status))
	options.Etcd.SetFenceError(fenceError{})
	return participant
}

// Run fences an etcd that has lost data, and takes part in its recovery, until ctx ends. Its only error is ErrRestored.
func (m *Participant) Run(ctx context.Context) error {
	var loop sync.WaitGroup
	defer loop.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loop.Go(func() { m.followRecovery(ctx) })
	return m.guardHistory(ctx)
}

func (m *Participant) getStatus() Status { return *m.status.Load() }

// GetRoundID identifies the current collection of reports. It returns "" unless etcd is fenced.
func (m *Participant) GetRoundID() string { return m.getStatus().GetRoundID() }

// CheckFormerServersReported is CheckHistoryIntact, but also returns nil for a fenced etcd that has the takedowns and the
// registration of every former server. A server that has started in the fence may then serve. After a restore
// request it stays out of service, because the last report makes every node restart.
func (m *Participant) CheckFormerServersReported() error {
	if status := m.getStatus(); status.Phase == PhaseFenced && status.MissingCount == 0 && status.fence.ID == m.etcd.GetFenceID() {
		return nil
	}
	return m.etcd.CheckHistoryIntact()
}

// followRecovery keeps m.status current, and does the part of the recovery that every node does, until ctx ends.
func (m *Participant) followRecovery(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { m.repeatInFence(ctx, m.updateStatus) })
	contributedRoundID := ""
	m.repeatInFence(ctx, func(ctx context.Context) error {
		status := m.getStatus()
		isOpen := status.Phase == PhaseFenced || status.Phase == PhaseCollecting
		if isOpen && status.GetRoundID() != contributedRoundID && m.self.Role != cluster.RoleServer {
			if err := m.writeNodeStateBack(ctx, status.round); err != nil {
				return err
			}
			contributedRoundID = status.GetRoundID()
		}
		return m.mergeIfComplete(ctx, status)
	})
}

// repeatInFence calls step periodically while etcd is fenced.
func (m *Participant) repeatInFence(ctx context.Context, step func(context.Context) error) {
	failureLog := rate.Sometimes{Interval: store.FailureLogInterval}
	for timing.SleepFor(ctx, max(store.RetryDelay, time.Duration(m.node.CountMembers())*statusDelayPerMember)) {
		if m.etcd.GetFenceID() == "" {
			continue
		}
		if err := step(ctx); err != nil && ctx.Err() == nil {
			failureLog.Do(func() { m.logger.Warn("a step of etcd's recovery has failed and will be repeated", "error", err) })
		}
	}
}

func (m *Participant) updateStatus(ctx context.Context) error {
	status, err := m.ReadStatus(ctx, maxNamedServerCount)
	switch {
	case err != nil:
	case status.fence.ID == m.etcd.GetFenceID():
		m.status.Store(&status)
		m.etcd.SetFenceError(fenceError{status})
	default:
		notify.SendSignal(m.etcd.CheckNeeded)
	}
	return err
}

// writeNodeStateBack gives the fenced etcd the cluster ID, the servers, the stream keys and the disk losses that this node knows.
func (m *Participant) writeNodeStateBack(ctx context.Context, current round) error {
	if err := m.writeClusterIDBack(ctx, current); err != nil {
		return fmt.Errorf("write the cluster ID back: %w", err)
	}
	servers, isComplete := m.node.ListKnownServers()
	if err := m.addFormerServers(ctx, current, servers); err != nil {
		return err
	}
	if err := m.node.WriteKeysBack(ctx, current.getOpenFence()); err != nil {
		return fmt.Errorf("write the stream keys back: %w", err)
	}
	if err := m.node.WriteDiskLossesBack(ctx, current.getOpenFence()); err != nil {
		return fmt.Errorf("write the disk losses back: %w", err)
	}
	if !isComplete {
		return nil
	}
	return m.storeReport(ctx, current, UnknownServers)
}

// SubmitReport writes back what the Node retains, and then states that this server has nothing more. The caller must
// have written back its own state since GetRoundID has returned roundID.
func (m *Participant) SubmitReport(ctx context.Context, roundID string) error {
	current := m.getStatus().round
	if current.GetRoundID() != roundID {
		return store.ErrGenerationChanged
	}
	if err := m.writeNodeStateBack(ctx, current); err != nil {
		return err
	}
	if current.getPhase() != PhaseFenced { // Only the next generation reads the ends.
		if err := m.node.WriteEndsBack(ctx, current.getOpenFence()); err != nil {
			return err
		}
	}
	return m.storeReport(ctx, current, m.self.ID)
}
