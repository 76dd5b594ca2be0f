package credentials

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

const reloadInterval = 5 * time.Second

// ReloadingCertificate is a certificate that follows changes to its files.
type ReloadingCertificate struct {
	certificatePath string
	keyPath         string
	current         atomic.Pointer[tls.Certificate]
}

// LoadCertificate reads the PEM files at certificatePath and keyPath.
func LoadCertificate(certificatePath, keyPath string) (*ReloadingCertificate, error) {
	certificate := &ReloadingCertificate{certificatePath: certificatePath, keyPath: keyPath}
	return certificate, certificate.readFiles()
}

// GetCertificate implements tls.Config.GetCertificate.
func (c *ReloadingCertificate) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.current.Load(), nil
}

// ReloadFiles rereads the files until ctx ends. Invalid files leave the previous certificate in use.
func (c *ReloadingCertificate) ReloadFiles(ctx context.Context, logger *slog.Logger) {
	for timing.SleepFor(ctx, reloadInterval) {
		if err := c.readFiles(); err != nil {
			logger.Error("certificate reload failed; the previous certificate stays in use", "error", err)
		}
	}
}

func (c *ReloadingCertificate) readFiles() error {
	certificate, err := tls.LoadX509KeyPair(c.certificatePath, c.keyPath)
	if err != nil {
		return fmt.Errorf("load certificate %q with key %q: %w", c.certificatePath, c.keyPath, err)
	}
	c.current.Store(&certificate)
	return nil
}
