package node

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const (
	publicCertificateKey     = "tls-cert-file"
	certificateCheckInterval = 250 * time.Millisecond
)

// reloadCertificates follows the files of the operator's certificates until ctx ends. SIGHUP rereads them at once.
func (k *keyring) reloadCertificates(ctx context.Context, logger *slog.Logger) error {
	var group sync.WaitGroup
	for _, certificate := range k.certificates {
		group.Go(func() { certificate.ReloadFiles(ctx, logger) })
	}
	defer group.Wait()
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-hangups:
		}
		for _, certificate := range k.certificates {
			certificate.ReloadOnce(logger)
		}
		logger.Info("SIGHUP: certificate files reread; other settings need a restart", "certificate_count", len(k.certificates))
	}
}

// checkCertificate returns why clients reject the certificate of the setting key, or nil.
func (k *keyring) checkCertificate(key string) error {
	if certificate := k.certificates[key]; certificate != nil {
		if err := certificate.CheckUsability(); err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	return nil
}

func (k *keyring) checkPublicCertificate() error { return k.checkCertificate(publicCertificateKey) }

func (k *keyring) isCertificateUnusable() bool { return k.checkPublicCertificate() != nil }

// GetState implements admin.Node.
func (k *keyring) GetState() api.NodeState {
	if k.isCertificateUnusable() {
		return api.NodeBadCertificate
	}
	return api.NodeServing
}

// ListWarnings implements admin.Node.
func (k *keyring) ListWarnings() (warnings []string) {
	for _, key := range slices.Sorted(maps.Keys(k.certificates)) {
		if err := k.checkCertificate(key); err != nil {
			warnings = append(warnings, err.Error())
		}
		if err := k.certificates[key].GetReloadError(); err != nil {
			warnings = append(warnings, fmt.Sprintf("%s: the previous certificate stays in use: %v", key, err))
		}
	}
	return warnings
}

func (k *keyring) registerCertificateMetrics(metrics prometheus.Registerer) {
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bitlark_node_certificate_problems", Help: "Certificates in use that are unusable, plus certificate files that were rejected.",
	}, func() float64 { return float64(len(k.ListWarnings())) })
	for key, certificate := range k.certificates {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "bitlark_node_certificate_remaining_seconds", Help: "Time until the certificate in use expires.", ConstLabels: prometheus.Labels{"setting": key},
		}, func() float64 { return time.Until(certificate.GetExpiry()).Seconds() })
	}
}

// publishCertificateState keeps cluster.Member.CertificateUnusable current until ctx ends.
func (m *member) publishCertificateState(ctx context.Context) error {
	for wasUnusable, wasRecovering := false, false; timing.WaitForTick(ctx, certificateCheckInterval); {
		err := m.checkPublicCertificate()
		isUnusable, isRecovering := err != nil, m.isRecovering()
		if isUnusable != wasUnusable {
			m.Logger.Warn("usability of the public certificate has changed", "is_usable", !isUnusable, "error", err)
		}
		if isRecovering && !wasRecovering {
			m.Logger.Warn(recoveryWarning)
		}
		if isUnusable != wasUnusable || isRecovering != wasRecovering {
			m.metadata.SetCertificateUnusable(isUnusable || isRecovering)
			wasUnusable, wasRecovering = isUnusable, isRecovering
		}
	}
	return nil
}
