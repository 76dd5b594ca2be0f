package node

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// keyring holds the contents of a node's secret and certificate files.
type keyring struct {
	secrets         credentials.Secrets
	playbackSecrets credentials.Secrets
	// publicTLS and peerTLS are nil for unencrypted connections.
	publicTLS, peerTLS, etcdTLS *tls.Config
	// certificates are the operator's, which the node must keep reloading, by the key of their setting.
	certificates map[string]*credentials.ReloadingCertificate
}

// CheckCredentials reads the secret and certificate files of settings as a starting node does. It
// also fails for an unusable certificate.
func CheckCredentials(settings config.Node) error {
	var keys keyring
	return keys.addWarnings(keys.loadCredentials(settings))
}

// CheckCommonCredentials is CheckCredentials for a metadata node.
func CheckCommonCredentials(settings config.Common) error {
	var keys keyring
	return keys.addWarnings(keys.loadCommonCredentials(settings, ""))
}

func (k *keyring) addWarnings(err error) error {
	if warnings := k.ListWarnings(); len(warnings) > 0 {
		return errors.Join(err, errors.New(strings.Join(warnings, "\n")))
	}
	return err
}

// loadCommonCredentials reads the files that every role has.
func (k *keyring) loadCommonCredentials(settings config.Common, publicHost string) (err error) {
	if k.secrets, err = settings.ReadSecrets(); err == nil && settings.PublicTLS.CertFile != "" {
		k.publicTLS, err = k.loadTLS("tls-", settings.PublicTLS, credentials.Verifier{Host: publicHost, Usages: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}})
	}
	return err
}

func (k *keyring) loadCredentials(settings config.Node) (err error) {
	publicURL, err := url.Parse(settings.PublicURL)
	if err != nil {
		return fmt.Errorf("public-url: %w", err)
	}
	if err = k.loadCommonCredentials(settings.Common, publicURL.Hostname()); err != nil {
		return err
	}
	if settings.PlaybackSecretFile != "" {
		if k.playbackSecrets, err = config.ReadSecretFile("playback-secret-file", settings.PlaybackSecretFile); err != nil {
			return err
		}
	}
	if !settings.PeerPlaintext {
		peerHost, _, _ := net.SplitHostPort(settings.PeerAddress) // CheckSettings has validated it.
		if k.peerTLS, err = k.loadMutualTLS("peer-", settings.PeerTLS, peerHost); err != nil {
			return err
		}
	}
	k.etcdTLS, err = k.loadMutualTLS("etcd-", settings.EtcdTLS, "")
	return err
}

// loadTLS returns a configuration that presents the certificate of files. keyPrefix names the settings in errors.
func (k *keyring) loadTLS(keyPrefix string, files config.TLSFiles, verifier credentials.Verifier) (*tls.Config, error) {
	settings := &tls.Config{MinVersion: tls.VersionTLS12}
	if files.CertFile != "" {
		certificate, err := credentials.LoadCertificate(files.CertFile, files.KeyFile, verifier)
		if err != nil {
			return nil, fmt.Errorf("%scert-file: %w", keyPrefix, err)
		}
		settings.GetCertificate = certificate.GetCertificate
		settings.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return certificate.GetCertificate(nil)
		}
		if k.certificates == nil {
			k.certificates = make(map[string]*credentials.ReloadingCertificate)
		}
		k.certificates[keyPrefix+"cert-file"] = certificate
	}
	return settings, nil
}

// loadMutualTLS returns the operator's configuration if files names an authority, and otherwise
// the identity that is derived from the cluster secret. serverHost is the name by which other nodes dial
// this one with the same authority, or "" if the certificate only identifies a client.
func (k *keyring) loadMutualTLS(keyPrefix string, files config.MutualTLSFiles, serverHost string) (*tls.Config, error) {
	if files.CAFile == "" {
		return k.secrets.NewClusterTLS()
	}
	pool, err := credentials.ReadAuthorities(files.CAFile)
	if err != nil {
		return nil, fmt.Errorf("%sca-file: %w", keyPrefix, err)
	}
	verifier := credentials.Verifier{Usages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if serverHost != "" {
		verifier = credentials.Verifier{Host: serverHost, Authorities: pool, Usages: append(verifier.Usages, x509.ExtKeyUsageServerAuth)}
	}
	settings, err := k.loadTLS(keyPrefix, files.TLSFiles, verifier)
	if err != nil {
		return nil, err
	}
	settings.RootCAs, settings.ClientCAs, settings.ClientAuth = pool, pool, tls.RequireAndVerifyClientCert
	return settings, nil
}
