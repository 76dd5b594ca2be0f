package credentials

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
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
	reloadMutex     sync.Mutex // Keeps an earlier read of the files from replacing a later one.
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
		c.ReloadOnce(logger)
	}
}

// ReloadOnce is one step of ReloadFiles.
func (c *ReloadingCertificate) ReloadOnce(logger *slog.Logger) {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	err := c.readFiles()
	if c.reloadError.Store(&err); err != nil {
		logger.Error("certificate reload failed; the previous certificate stays in use", "error", err)
	}
}

func (c *ReloadingCertificate) readFiles() error {
	chain, chainError := readPEMFile(c.certificatePath)
	key, keyError := readPEMFile(c.keyPath)
	if err := cmp.Or(chainError, keyError); err != nil {
		return fmt.Errorf("load certificate: %w", err)
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return fmt.Errorf("load certificate %q with key %q: %w", c.certificatePath, c.keyPath, err)
	}
	loaded := newCheckedCertificate(&certificate, c.verifier)
	replacesUsable := c.current.Load() != nil && c.CheckUsability() == nil
	if err := loaded.checkUsability(time.Now()); err != nil && replacesUsable {
		return fmt.Errorf("load certificate %q: %w", c.certificatePath, err)
	}
	// A leaf alone may come from a root, unless its predecessor has needed an intermediate.
	needsIssuer := len(certificate.Certificate) > 1 || (replacesUsable && c.current.Load().hasIntermediate())
	if needsIssuer && c.verifier.Authorities == nil && loaded.issuer == nil && !isSelfIssued(certificate.Leaf) {
		return fmt.Errorf("load certificate %q: the chain lacks the issuer %q", c.certificatePath, certificate.Leaf.Issuer)
	}
	c.current.Store(loaded)
	return nil
}
