package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

const (
	drainPollInterval = 50 * time.Millisecond
	// drainingFlagTimeout covers an election, and the four round trips of a registration.
	drainingFlagTimeout = 5 * time.Second
)

// drainState is the progress of a server's only drain.
type drainState struct {
	started      chan struct{}
	markStarted  func()
	viewersMoved atomic.Bool
	windowCopied atomic.Bool
}

func newDrainState() *drainState {
	started := make(chan struct{})
	return &drainState{started: started, markStarted: sync.OnceFunc(func() { close(started) })}
}

// StartDrainIfReplaceable implements admin.Server.
func (s *server) StartDrainIfReplaceable(ctx context.Context, minOtherCount int) error {
	err := s.metadata.SetDrainingIfReplaceable(ctx, minOtherCount)
	if err == nil {
		s.drain.markStarted()
	}
	return err
}

// GetState implements admin.Server.
func (s *server) GetState() api.NodeState {
	if !notify.IsClosed(s.drain.started) {
		if !s.process.areTakedownsRecovered.Load() || !notify.IsClosed(s.serving) { // An ordinary start also refuses playback until it has read etcd.
			return api.NodeRecovering
		}
		return s.getRunningState()
	}
	if s.drain.viewersMoved.Load() && s.drain.windowCopied.Load() {
		return api.NodeDrained
	}
	return api.NodeDraining
}

func (s *server) checkHealth() error {
	if state := s.GetState(); state != api.NodeServing {
		return errors.New("server is " + string(state))
	}
	return nil
}

// runDrain hands over viewers, ownership and the window once the drain has started. It has no timeout: the
// server keeps serving whatever no other server can take.
func (s *server) runDrain(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-s.drain.started:
	}
	s.Logger.Info("drain started")
	s.metadata.SetDraining()
	var parts errgroup.Group
	runPart := func(drain func(context.Context) error, finished *atomic.Bool) {
		parts.Go(func() error {
			err := drain(ctx)
			finished.Store(err == nil)
			return err
		})
	}
	runPart(func(ctx context.Context) error {
		if err := s.delivery.DrainViewers(ctx); err != nil {
			return err
		}
		return s.playback.WaitForMovedPlayers(ctx)
	}, &s.drain.viewersMoved)
	runPart(s.ingest.DrainStreams, &s.drain.windowCopied)
	if parts.Wait() == nil { // A part fails only when ctx ends.
		s.Logger.Info("drain finished")
	}
	return nil
}

// waitForDrain starts the drain and waits for it, and for the players that need this server's redirects. It does not wait
// for a part that needs more servers than remain in service, so a whole cluster stops without delay.
func (s *server) waitForDrain(ctx context.Context, timeout time.Duration) error {
	s.drain.markStarted()
	s.process.stopDeadline = cmp.Or(s.process.stopDeadline, time.Now().Add(timeout))
	ctx, cancel := context.WithDeadline(ctx, s.process.stopDeadline)
	defer cancel()
	for {
		otherCount := s.process.countRemainingServers(s.metadata.GetRoster(), s.self.ID)
		hasViewers, hasWindow := !s.drain.viewersMoved.Load(), !s.drain.windowCopied.Load()
		isHandedOver := (!hasViewers || otherCount < 1) && (!hasWindow || otherCount < 2)
		if isHandedOver && (otherCount < 1 || !s.playback.HasReturningPlayers()) {
			if hasViewers || hasWindow {
				s.Logger.Warn("too few servers remain for a drain; the window stays in data-dir", "remaining_servers", otherCount)
			}
			s.waitForDrainingFlag(ctx)
			return nil
		}
		if !timing.SleepFor(ctx, drainPollInterval) {
			if isHandedOver {
				s.Logger.Warn("drain-timeout has passed; the HLS players that still ask this server will stop", "drain_timeout", timeout)
				return nil
			}
			return fmt.Errorf("drain-timeout of %v has passed with %d viewers left (window copied: %t); "+
				"other servers take over as after a crash, and the window stays in data-dir", timeout, s.delivery.GetLoad().ViewerCount, !hasWindow)
		}
	}
}

// waitForDrainingFlag gives etcd the time to store that this server is draining. Other servers would
// otherwise take it for crashed, and wait for its return.
func (s *server) waitForDrainingFlag(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainingFlagTimeout)
	defer cancel()
	for ok := true; ok; ok = timing.SleepFor(ctx, drainPollInterval) {
		if self, _ := s.metadata.GetRoster().GetMember(s.self.ID); self.Draining {
			return
		}
	}
}

// resumeDrain keeps a server that has been draining out of service from its first message.
func (s *server) resumeDrain() {
	if s.process.isDraining {
		s.drain.markStarted()
		s.metadata.SetDraining()
		s.ingest.StartDrain()
	}
}

// recordDrain passes the state of the drain to the next run of the process.
func (s *server) recordDrain() {
	s.process.isDraining = notify.IsClosed(s.drain.started)
	s.process.countRemainingServers(s.metadata.GetRoster(), s.self.ID)
}
