package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/ingress"
	"bitlark.example/bitlark/internal/ingress/rtmp"
	"bitlark.example/bitlark/internal/ingress/srt"
	"bitlark.example/bitlark/internal/transport/credentials"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// ingressNode is the state of RunIngress.
type ingressNode struct {
	Environment
	keyring
	settings    config.Ingress
	passphrases [][]byte
	service     *ingress.Service
}

// CheckIngressCredentials is CheckCredentials for an ingress.
func CheckIngressCredentials(settings config.Ingress) error {
	n := ingressNode{settings: settings}
	return n.addWarnings(n.loadFiles())
}

// RunIngress runs an ingress until ctx ends. It then closes the encoders' connections and saves their last frames.
// It applies settings.CAFile to http.DefaultTransport.
func RunIngress(ctx context.Context, settings config.Ingress, environment Environment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n := &ingressNode{Environment: environment.applyDefaults(settings.ID), settings: settings}
	if err := n.loadFiles(); err != nil {
		return err
	}
	n.service = ingress.NewService(ingress.Options{
		DirectoryURLs: settings.DirectoryURLs, SegmentDuration: settings.SegmentDuration, MaxSegmentBytes: settings.MaxSegmentBytes,
		PrefersMP4: settings.FragmentedMP4, MaxBroadcastCount: settings.MaxBroadcasts, Logger: n.Logger, Metrics: n.Metrics,
	})
	n.registerCertificateMetrics(n.Metrics)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.reloadCertificates(ctx, n.Logger) })
	group.Go(func() error { return n.service.MonitorCluster(ctx) })
	group.Go(func() error { return n.startListeners(ctx, group) })
	return group.Wait()
}

func (n *ingressNode) loadFiles() (err error) {
	if n.settings.CAFile != "" {
		if err := credentials.SetDefaultAuthorities(n.settings.CAFile); err != nil {
			return fmt.Errorf("ca-file: %w", err)
		}
	}
	if n.passphrases, err = n.settings.ReadPassphrases(); err == nil && n.settings.PublicTLS.CertFile != "" {
		n.publicTLS, err = n.loadTLS("tls-", n.settings.PublicTLS, credentials.Verifier{Usages: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}})
	}
	return err
}

// startListeners opens the HTTP listener last, so that a healthy ingress accepts every protocol.
func (n *ingressNode) startListeners(ctx context.Context, group *errgroup.Group) error {
	startRTMP := func(key, address string, tlsConfig *tls.Config) error {
		if address == "" {
			return nil
		}
		listener, err := openListener(ctx, n.Environment, key, address)
		if err == nil {
			group.Go(func() error { return rtmp.Serve(ctx, listener, tlsConfig, n.service) })
		}
		return err
	}
	err := startRTMP("rtmp-listen", n.settings.RTMPListen, nil)
	if err == nil && n.publicTLS != nil {
		err = startRTMP("rtmps-listen", n.settings.RTMPSListen, n.publicTLS)
	}
	if err != nil {
		return err
	}
	if n.settings.SRTListen != "" {
		listener, err := srt.Listen(ctx, n.settings.SRTListen, srt.Encryption{Passphrases: n.passphrases, IsRequired: n.settings.SRTRequirePassphrase})
		if err != nil {
			return fmt.Errorf("srt-listen: %w", err)
		}
		group.Go(func() error { return listener.Serve(ctx, n.service) })
	}
	listener, err := n.Listen(n.settings.Listen)
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	mux := newMux(access.Options{}, n.Metrics, func() error { return cmp.Or(n.checkPublicCertificate(), n.service.CheckHealth()) })
	mux.HandleFunc("GET "+api.PathIngressStatus, access.ClassPublic, func(writer http.ResponseWriter, _ *http.Request) {
		api.WriteDocument(writer, http.StatusOK, n.describeStatus())
	})
	n.Logger.Info("node started", "version", GetVersion(), "role", cluster.RoleIngress)
	return httpserver.Serve(ctx, listener, mux, httpserver.Options{Logger: n.Logger})
}

func (n *ingressNode) describeStatus() api.IngressStatus {
	status := api.IngressStatus{
		ID: n.settings.ID, State: n.GetState(), Warnings: n.ListWarnings(),
		BroadcastCount: n.service.GetBroadcastCount(), MaxBroadcastCount: n.settings.MaxBroadcasts,
	}
	if err := n.service.CheckHealth(); err != nil {
		status.Warnings = append(status.Warnings, err.Error())
	}
	return status
}
