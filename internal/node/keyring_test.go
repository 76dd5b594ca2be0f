package node

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/transport/credentials"
)

func TestInternalCertificateThatPeersRejectIsUnusable(t *testing.T) {
	directory := t.TempDir()
	issueFiles := func(name string, template x509.Certificate, issuer *tls.Certificate) (*tls.Certificate, config.TLSFiles) {
		template.Subject, template.NotAfter = pkix.Name{CommonName: name}, time.Now().Add(time.Hour)
		files := config.TLSFiles{CertFile: filepath.Join(directory, name+".crt"), KeyFile: filepath.Join(directory, name+".key")}
		issued, err := credentials.IssueCertificate(&template, issuer)
		if err == nil {
			err = credentials.WriteKeyPair(files.CertFile, files.KeyFile, issued)
		}
		if err != nil {
			t.Fatal(err)
		}
		return issued, files
	}
	authority, authorityFiles := issueFiles("authority", x509.Certificate{IsCA: true, BasicConstraintsValid: true}, nil)
	foreignAuthority, _ := issueFiles("foreign", x509.Certificate{IsCA: true, BasicConstraintsValid: true}, nil)
	base := config.Node{PublicURL: "http://127.0.0.1", PeerAddress: "127.0.0.1:7070"}
	base.SecretFile = filepath.Join(directory, "secret")
	if err := os.WriteFile(base.SecretFile, []byte("0123456789abcdef"), 0o600); err != nil {
		t.Fatal(err)
	}
	server, client := []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	for _, testCase := range []struct {
		isForEtcd bool
		usages    []x509.ExtKeyUsage
		address   string
		issuer    *tls.Certificate
		expected  string
	}{
		{false, append(server, client...), "127.0.0.1", authority, "<nil>"},
		{false, server, "127.0.0.1", authority, "incompatible key usage"},
		{false, client, "127.0.0.1", authority, "incompatible key usage"},
		{false, nil, "127.0.0.2", authority, "not 127.0.0.1"},
		{false, nil, "127.0.0.1", foreignAuthority, "unknown authority"},
		{true, client, "127.0.0.2", foreignAuthority, "<nil>"},
		{true, server, "127.0.0.1", authority, "incompatible key usage"},
	} {
		_, files := issueFiles("node", x509.Certificate{ExtKeyUsage: testCase.usages, IPAddresses: []net.IP{net.ParseIP(testCase.address)}}, testCase.issuer)
		settings := base
		if mutual := (config.MutualTLSFiles{TLSFiles: files, CAFile: authorityFiles.CertFile}); testCase.isForEtcd {
			settings.EtcdTLS = mutual
		} else {
			settings.PeerTLS = mutual
		}
		if err := CheckCredentials(settings); !strings.Contains(fmt.Sprint(err), testCase.expected) {
			t.Errorf("etcd %t, usages %v, address %s: error = %v, expected %s", testCase.isForEtcd, testCase.usages, testCase.address, err, testCase.expected)
		}
	}
}
