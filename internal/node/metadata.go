package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/httpserver"
	"bitlark.example/bitlark/internal/metadata/etcdserver"
)

// RunMetadata runs an embedded etcd member until ctx ends. etcd opens its own sockets, so
// environment.Listen applies only to the listener of /healthz and /metrics.
func RunMetadata(ctx context.Context, settings config.Metadata, environment Environment) error {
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
	etcd, err := etcdserver.StartMember(settings, keys.secrets, environment.Dial)
	if err != nil {
		return err
	}
	defer etcd.Close()
	metrics := prometheus.NewRegistry()
	keys.registerCertificateMetrics(metrics)
	metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "bitlark_node_etcd_alarms", Help: "Alarms by which etcd refuses writes."},
		func() float64 { return float64(len(etcd.Server.Alarms())) }))
	mux := newMux(prometheus.Gatherers{metrics, prometheus.DefaultGatherer}, func() error { // etcd registers its metrics globally.
		if etcd.Server.Leader() == 0 {
			return errors.New("etcd has no leader")
		}
		if err := etcd.CheckHistory(); err != nil {
			return err
		}
		if alarms := etcd.Server.Alarms(); len(alarms) > 0 {
			return fmt.Errorf("etcd refuses writes because of the alarm %v", alarms[0].Alarm)
		}
		return keys.checkPublicCertificate()
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return httpserver.Serve(ctx, listener, mux, httpserver.Options{TLSConfig: keys.publicTLS, Logger: environment.Logger})
	})
	group.Go(func() error { return keys.reloadCertificates(ctx, environment.Logger) })
	group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-etcd.Server.FirstCommitInTermNotify():
				environment.Logger.Info("etcd has elected a leader", "term", etcd.Server.Term(), "is_self", etcd.Server.Leader() == etcd.Server.MemberID())
			case err := <-etcd.Err():
				return fmt.Errorf("etcd listener failed: %w", err)
			case err := <-etcd.GetDivergence():
				return err
			case <-etcd.Server.StopNotify():
				return errors.New("etcd member has stopped")
			}
		}
	})
	return group.Wait()
}
