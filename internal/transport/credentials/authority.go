package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
)

// ReadAuthorities returns the certificates of the PEM file at path.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	content, err := readPEMFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%q has no PEM certificate", path)
	}
	return pool, nil
}

// SetDefaultAuthorities makes http.DefaultTransport, and its later clones, verify servers against
// the PEM file at path. A command calls it before its first request.
func SetDefaultAuthorities(path string) error {
	pool, err := ReadAuthorities(path)
	if err != nil {
		return fmt.Errorf("ca-file: %w", err)
	}
	http.DefaultTransport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: pool}
	return nil
}
