package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/metadata/etcdserver"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/credentials"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// RunMetadata runs an embedded etcd member until ctx ends. etcd opens its own sockets, so
// environment.Listen applies only to the listener of /healthz and /metrics.
func RunMetadata(ctx context.Context, settings config.Metadata, environment Environment) error {
	stopContext := ctx
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	environment = environment.applyDefaults(settings.ID)
	var keys keyring
	if err := keys.loadCommonCredentials(settings.Common, ""); err != nil {
		return err
	}
	listener, err := openListener(ctx, environment, "listen", settings.Listen)
	if err != nil {
		return err
	}
	var current atomic.Pointer[metadataState]
	current.Store(&metadataState{startErr: errors.New("etcd is starting")})
	metrics := prometheus.NewRegistry()
	keys.registerCertificateMetrics(metrics)
	metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "bitlark_node_etcd_alarms", Help: "Alarms by which etcd refuses writes."},
		func() float64 { return float64(len(current.Load().listAlarms())) }))
	mux := newMux(access.Options{}, prometheus.Gatherers{metrics, prometheus.DefaultGatherer}, func() error { // etcd registers its metrics globally.
		return cmp.Or(current.Load().checkHealth(), keys.checkPublicCertificate())
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return httpserver.Serve(ctx, listener, mux, httpserver.Options{TLSConfig: keys.publicTLS, Logger: environment.Logger})
	})
	group.Go(func() error { return keys.reloadCertificates(ctx, environment.Logger) })
	var state metadataState
	group.Go(func() error {
		waitLog := rate.Sometimes{Interval: 30 * time.Second}
		for ok := true; ok; ok = timing.SleepFor(ctx, time.Second) {
			state = startEtcdMember(ctx, settings, keys.secrets, environment)
			current.Store(new(state))
			switch {
			case ctx.Err() != nil:
			case state.startErr == nil:
				return superviseEtcdMember(ctx, state.etcd, environment.Logger)
			case errors.Is(state.startErr, etcdserver.ErrOtherHistoryRuns):
				waitLog.Do(func() { environment.Logger.Error("etcd member waits", "error", state.startErr) })
			default:
				return state.startErr
			}
		}
		return nil
	})
	if err = group.Wait(); stopContext.Err() != nil { // The stop can close the listener before it cancels the group.
		err = nil
	}
	if state.startErr == nil {
		state.etcd.Close()
	}
	return err
}

// metadataState has either a running member, or the reason why there is none.
type metadataState struct {
	etcd     *etcdserver.Member
	startErr error
}

func (s *metadataState) listAlarms() []*etcdserverpb.AlarmMember {
	if s.startErr != nil {
		return nil
	}
	return s.etcd.Server.Alarms()
}

func (s *metadataState) checkHealth() error {
	if s.startErr != nil {
		return s.startErr
	}
	historyErr := s.etcd.CheckHistory()
	if s.etcd.Server.Leader() == 0 && !errors.Is(historyErr, etcdserver.ErrOtherHistoryRuns) {
		return errors.New("etcd has no leader")
	}
	if historyErr != nil {
		return historyErr
	}
	if alarms := s.listAlarms(); len(alarms) > 0 {
		return fmt.Errorf("etcd refuses writes because of the alarm %v", alarms[0].Alarm)
	}
	return nil
}

// startEtcdMember returns once ctx ends, although etcd's start cannot be canceled. That of an empty
// member waits for each silent peer in turn. To its data-dir, an exit of the process in that time is a crash.
func startEtcdMember(ctx context.Context, settings config.Metadata, secrets credentials.Secrets, environment Environment) metadataState {
	results := make(chan metadataState)
	go func() {
		etcd, err := etcdserver.StartMember(settings, secrets, environment.Dial)
		select {
		case results <- metadataState{etcd, err}:
		case <-ctx.Done():
			if err == nil {
				etcd.Close()
			}
		}
	}()
	select {
	case state := <-results:
		return state
	case <-ctx.Done():
		return metadataState{startErr: ctx.Err()}
	}
}

// superviseEtcdMember returns nil when ctx ends, and an error if etcd fails before.
func superviseEtcdMember(ctx context.Context, etcd *etcdserver.Member, logger *slog.Logger) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-etcd.Server.FirstCommitInTermNotify():
			logger.Info("etcd has elected a leader", "term", etcd.Server.Term(), "is_self", etcd.Server.Leader() == etcd.Server.MemberID())
		case err := <-etcd.Err():
			return fmt.Errorf("etcd listener failed: %w", err)
		case err := <-etcd.GetDivergence():
			return err
		case <-etcd.Server.StopNotify():
			return errors.New("etcd member has stopped")
		}
	}
}
