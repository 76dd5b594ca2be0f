// Package labtls gives the lab's servers a certificate, and its clients TLS connections to them.
package labtls

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"net"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/transport/credentials"
)

// serverName is the name that clients verify, whatever address they dial.
const serverName = "bitlark-lab"

// Identity is a self-signed P-256 certificate that all processes of a run share. It also
// signs the certificate of each host.
type Identity struct {
	Certificate tls.Certificate
	// ClientConfig trusts only Certificate. It has no session cache, so each handshake is a full one.
	ClientConfig *tls.Config
	// loadConfig is ClientConfig, except that it verifies the chain of each certificate only once.
	loadConfig *tls.Config
}

// DeriveIdentity returns the same certificate for the same secret, so hosts need not exchange it.
func DeriveIdentity(secret string) (*Identity, error) {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), credentials.ComputeMAC([]byte(secret), []byte("lab certificate")))
	if err != nil {
		return nil, fmt.Errorf("derive the lab's key: %w", err)
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), DNSNames: []string{serverName}, IsCA: true, BasicConstraintsValid: true,
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC),
	}
	template.Subject.CommonName = serverName
	// Without a source of randomness the signature is deterministic (RFC 6979).
	encoded, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the lab's certificate: %w", err)
	}
	leaf, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse the lab's certificate: %w", err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(leaf)
	clientConfig := &tls.Config{MinVersion: tls.VersionTLS13, ServerName: serverName, RootCAs: roots, DynamicRecordSizingDisabled: true}
	return &Identity{
		Certificate:  tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf},
		ClientConfig: clientConfig, loadConfig: cacheVerifiedChains(clientConfig),
	}, nil
}

// cacheVerifiedChains returns a copy of config that remembers valid certificates, as browsers do. Each handshake
// still verifies the server's signature.
func cacheVerifiedChains(config *tls.Config) *tls.Config {
	var verified sync.Map
	caching := config.Clone()
	caching.InsecureSkipVerify = true // VerifyConnection replaces the default verification.
	caching.VerifyConnection = func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		if _, isVerified := verified.Load(string(leaf.Raw)); isVerified {
			return nil
		}
		_, err := leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs, DNSName: config.ServerName})
		if err == nil {
			verified.Store(string(leaf.Raw), true)
		}
		return err
	}
	return caching
}

// WriteHostCertificate saves a new certificate that also names host, as a node requires of its own.
func (i *Identity) WriteHostCertificate(host, certificatePath, keyPath string) error {
	template := &x509.Certificate{DNSNames: []string{serverName}, NotBefore: i.Certificate.Leaf.NotBefore, NotAfter: i.Certificate.Leaf.NotAfter}
	if address := net.ParseIP(host); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = append(template.DNSNames, host)
	}
	certificate, err := credentials.IssueCertificate(template, &i.Certificate)
	if err != nil {
		return err
	}
	return credentials.WriteKeyPair(certificatePath, keyPath, certificate)
}
