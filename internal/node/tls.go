package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/credentials"
)

// loadTLS returns a configuration that presents the certificate of files, reloads it, and verifies
// the other side against the authorities of files. keyPrefix names the settings in errors.
func (m *member) loadTLS(keyPrefix string, files config.TLSFiles, authorityPath string) (*tls.Config, error) {
	settings := &tls.Config{MinVersion: tls.VersionTLS12}
	if files.CertFile != "" {
		certificate, err := credentials.LoadCertificate(files.CertFile, files.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("%scert-file: %w", keyPrefix, err)
		}
		settings.GetCertificate = certificate.GetCertificate
		settings.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return certificate.GetCertificate(nil)
		}
		m.addServices(func(ctx context.Context) error {
			certificate.ReloadFiles(ctx, m.Logger)
			return nil
		})
	}
	if authorityPath != "" {
		content, err := os.ReadFile(authorityPath)
		if err != nil {
			return nil, fmt.Errorf("%sca-file: %w", keyPrefix, err)
		}
		pool := x509.NewCertPool()
		if !pool.AppendCertsFromPEM(content) {
			return nil, fmt.Errorf("%sca-file %q has no PEM certificate", keyPrefix, authorityPath)
		}
		settings.RootCAs, settings.ClientCAs, settings.ClientAuth = pool, pool, tls.RequireAndVerifyClientCert
	}
	return settings, nil
}

// loadMutualTLS returns the operator's configuration if files names an authority, and otherwise
// the identity that is derived from the cluster secret.
func (m *member) loadMutualTLS(keyPrefix string, files config.MutualTLSFiles) (*tls.Config, error) {
	if files.CAFile == "" {
		return m.secrets.NewClusterTLS()
	}
	return m.loadTLS(keyPrefix, files.TLSFiles, files.CAFile)
}
