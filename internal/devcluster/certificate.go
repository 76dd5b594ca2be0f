package devcluster

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"bitlark.example/bitlark/internal/transport/credentials"
)

const certificateLifetime = 365 * 24 * time.Hour

// GetCertificateDirectory returns the directory of the public certificate and its authority.
func GetCertificateDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "tls") }

// PrepareCertificate returns the files of a certificate for loopback. It keeps those of an earlier
// run for half of their lifetime. The authority's key is never stored, so a user who trusts the
// authority trusts no other certificate.
func PrepareCertificate(dataDirectory string) (credentials.CertificateFiles, error) {
	directory, now := GetCertificateDirectory(dataDirectory), time.Now()
	files := credentials.CertificateFiles{
		Certificate: filepath.Join(directory, "public.crt"), Key: filepath.Join(directory, "public.key"), Authority: filepath.Join(directory, "ca.crt"),
	}
	stored, pairError := tls.LoadX509KeyPair(files.Certificate, files.Key)
	_, authorityError := credentials.ReadAuthorities(files.Authority)
	if pairError == nil && authorityError == nil && stored.Leaf.NotAfter.Sub(now) > certificateLifetime/2 {
		return files, nil
	}
	notBefore, notAfter := now.Add(-time.Hour), now.Add(certificateLifetime)
	authority, err := credentials.IssueCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: "bitlark dev authority"}, NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true,
	}, nil)
	if err != nil {
		return files, err
	}
	certificate, err := credentials.IssueCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: "localhost"}, NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}, authority)
	if err != nil {
		return files, err
	}
	return files, errors.Join(
		os.MkdirAll(directory, 0o700),
		credentials.WriteCertificates(files.Authority, authority.Certificate),
		credentials.WriteKeyPair(files.Certificate, files.Key, certificate),
	)
}
