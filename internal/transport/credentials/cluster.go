// Package credentials derives keys and the cluster's TLS identity from the cluster secret, and
// loads operator-supplied certificates.
package credentials

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"time"
)

// ClusterServerName is the DNS name in the certificate that every node derives.
const ClusterServerName = "bitlark-cluster"

// Secrets are the cluster secrets. The first one signs, and all of them verify, so a secret can
// be rotated one node at a time.
type Secrets [][]byte

// DeriveKeys returns one 32-byte key for each secret. Keys of different purposes are independent.
func (s Secrets) DeriveKeys(purpose string) [][]byte {
	keys := make([][]byte, len(s))
	for index, secret := range s {
		keys[index] = ComputeMAC(secret, []byte(purpose))
	}
	return keys
}

// ComputeMAC returns the HMAC-SHA256 of message.
func ComputeMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// NewClusterTLS returns a mutual TLS configuration, for both dialing and accepting, that admits
// only holders of one of the secrets.
func (s Secrets) NewClusterTLS() (*tls.Config, error) {
	certificates, err := s.deriveCertificates()
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate.Leaf)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		ServerName:   ClusterServerName,
		Certificates: certificates[:1],
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}, nil
}

// CertificateFiles are the paths of a PEM certificate, its key and its trusted authorities.
type CertificateFiles struct {
	Certificate string
	Key         string
	Authority   string
}

// WriteClusterCertificate stores the identity of NewClusterTLS in directory, for etcd.
func (s Secrets) WriteClusterCertificate(directory string) (CertificateFiles, error) {
	certificates, err := s.deriveCertificates()
	if err != nil {
		return CertificateFiles{}, err
	}
	var authorities [][]byte
	for _, certificate := range certificates {
		authorities = append(authorities, certificate.Leaf.Raw)
	}
	files := CertificateFiles{
		Certificate: filepath.Join(directory, "cluster.crt"),
		Key:         filepath.Join(directory, "cluster.key"),
		Authority:   filepath.Join(directory, "cluster-ca.crt"),
	}
	return files, errors.Join(WriteKeyPair(files.Certificate, files.Key, &certificates[0]), WriteCertificates(files.Authority, authorities))
}

// deriveCertificates returns one self-signed certificate for each secret. Ed25519 signatures are
// deterministic, so all nodes derive the same bytes. The validity period is unbounded, so a
// stepped clock cannot disconnect a node.
func (s Secrets) deriveCertificates() ([]tls.Certificate, error) {
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: ClusterServerName},
		DNSNames:              []string{ClusterServerName},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:              x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
		IsCA:                  true,
	}
	var certificates []tls.Certificate
	for _, seed := range s.DeriveKeys("cluster certificate") {
		key := ed25519.NewKeyFromSeed(seed)
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		if err != nil {
			return nil, fmt.Errorf("create cluster certificate: %w", err)
		}
		leaf, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, fmt.Errorf("parse cluster certificate: %w", err)
		}
		certificates = append(certificates, tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf})
	}
	return certificates, nil
}
