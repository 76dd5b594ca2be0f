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
	verifier        Verifier
	current         atomic.Pointer[checkedCertificate]
	reloadError     atomic.Pointer[error]
}

// LoadCertificate reads the PEM files at certificatePath and keyPath.
func LoadCertificate(certificatePath, keyPath string, verifier Verifier) (*ReloadingCertificate, error) {
	certificate := &ReloadingCertificate{certificatePath: certificatePath, keyPath: keyPath, verifier: verifier}
	certificate.reloadError.Store(new(error))
	return certificate, certificate.readFiles()
}

// GetCertificate implements tls.Config.GetCertificate.
func (c *ReloadingCertificate) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.current.Load().Certificate, nil
}

// CheckUsability returns why clients reject the certificate in use, or nil. Without Verifier.Authorities,
// it cannot tell whether they trust its authority.
func (c *ReloadingCertificate) CheckUsability() error {
	return c.current.Load().checkUsability(time.Now())
}

// GetExpiry returns when the certificate in use, or its issuer, expires.
func (c *ReloadingCertificate) GetExpiry() time.Time { return c.current.Load().notAfter }

// GetReloadError returns why the files are not in use, or nil.
func (c *ReloadingCertificate) GetReloadError() error { return *c.reloadError.Load() }

// ReloadFiles rereads the files until ctx ends. Invalid files leave the previous certificate in
// use, and an unusable certificate never replaces a usable one.
func (c *ReloadingCertificate) ReloadFiles(ctx context.Context, logger *slog.Logger) {
	for timing.SleepFor(ctx, reloadInterval) {
		err := c.readFiles()
		if c.reloadError.Store(&err); err != nil {
			logger.Error("certificate reload failed; the previous certificate stays in use", "error", err)
		}
	}
}

func (c *ReloadingCertificate) readFiles() error {
	certificate, err := tls.LoadX509KeyPair(c.certificatePath, c.keyPath)
	if err != nil {
		return fmt.Errorf("load certificate %q with key %q: %w", c.certificatePath, c.keyPath, err)
	}
	loaded := newCheckedCertificate(&certificate, c.verifier)
	if err := loaded.checkUsability(time.Now()); err != nil && c.current.Load() != nil && c.CheckUsability() == nil {
		return fmt.Errorf("load certificate %q: %w", c.certificatePath, err)
	}
	c.current.Store(loaded)
	return nil
}
