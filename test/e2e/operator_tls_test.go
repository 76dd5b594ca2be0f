package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// testCertificate is a certificate for 127.0.0.1, stored in PEM files.
type testCertificate struct {
	certificate       *x509.Certificate
	key               *ecdsa.PrivateKey
	certPath, keyPath string
}

// issueCertificate writes pathPrefix.crt and pathPrefix.key. Without an issuer it creates an authority.
func issueCertificate(t *testing.T, issuer *testCertificate, serialNumber int64, pathPrefix string) *testCertificate {
	t.Helper()
	checkError := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	checkError(err)
	issued := &testCertificate{key: key, certPath: pathPrefix + ".crt", keyPath: pathPrefix + ".key", certificate: &x509.Certificate{
		SerialNumber: big.NewInt(serialNumber), Subject: pkix.Name{CommonName: filepath.Base(pathPrefix)}, NotAfter: time.Now().Add(time.Hour),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, BasicConstraintsValid: true, IsCA: issuer == nil,
	}}
	if issuer == nil {
		issuer = issued
	}
	encoded, err := x509.CreateCertificate(rand.Reader, issued.certificate, issuer.certificate, key.Public(), issuer.key)
	checkError(err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	checkError(err)
	writeTestFile(t, issued.certPath, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})))
	writeTestFile(t, issued.keyPath, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})))
	return issued
}

// startExternalEtcd runs an etcd that knows nothing of Bitlark and requires client certificates.
func startExternalEtcd(t *testing.T, c *testcluster.Cluster, authority, identity *testCertificate) (endpoint string) {
	options := embed.NewConfig()
	endpoint = "https://" + c.AllocateAddress()
	options.Dir, options.LogLevel, options.EnableGRPCGateway = t.TempDir(), "fatal", false
	options.ListenClientUrls, options.ListenPeerUrls = types.MustNewURLs([]string{endpoint}), types.MustNewURLs([]string{"http://" + c.AllocateAddress()})
	options.AdvertiseClientUrls, options.AdvertisePeerUrls = options.ListenClientUrls, options.ListenPeerUrls
	options.InitialCluster = options.InitialClusterFromName(options.Name)
	options.ClientTLSInfo = transport.TLSInfo{CertFile: identity.certPath, KeyFile: identity.keyPath, TrustedCAFile: authority.certPath, ClientCertAuth: true}
	etcd, err := embed.StartEtcd(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(etcd.Close)
	return endpoint
}

func TestOperatorCertificatesAndExternalEtcd(t *testing.T) {
	directory := t.TempDir()
	authority := issueCertificate(t, nil, 1, filepath.Join(directory, "authority"))
	internal, public := issueCertificate(t, authority, 2, filepath.Join(directory, "internal")), issueCertificate(t, authority, 3, filepath.Join(directory, "public"))
	t.Setenv("SSL_CERT_FILE", authority.certPath) // For the commands.
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	members := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	c.StopNodes(members...)
	c.StopNodes("metadata-0")
	etcdFlags := []string{
		"--etcd-endpoints=" + startExternalEtcd(t, c, authority, internal),
		"--etcd-ca-file=" + authority.certPath, "--etcd-cert-file=" + internal.certPath, "--etcd-key-file=" + internal.keyPath,
	}
	for _, id := range members {
		c.WipeDisk(id)
		c.SetFlags(id, etcdFlags...)
		c.SetFlags(id, "--peer-ca-file="+authority.certPath, "--peer-cert-file="+internal.certPath, "--peer-key-file="+internal.keyPath,
			"--tls-cert-file="+public.certPath, "--tls-key-file="+public.keyPath, "--public-url=https://"+c.GetFlag(id, "listen"))
		startExternalProgram(t, testcluster.GetBinaryPath("bitlark"), c.GetNode(id).Argv[1:]...)
	}
	c.RunCommand(append([]string{"etcd", "init"}, etcdFlags...)...)
	address := c.GetFlag("directory-0-0", "listen")
	c.DirectoryURLs = []string{"https://" + address}
	testwait.WaitUntil(t, progressTimeout, func() error { return c.NewCommand("status").Run() })
	t.Setenv("BITLARK_STREAM_KEY", c.RunCommand("key", "chess"))
	startExternalProgram(t, testcluster.GetBinaryPath("bitlark"), "publish", "chess", "--demo", "--url="+c.DirectoryURLs[0])
	if output := c.RunCommand("watch", "chess", "--wait", "--count=2"); strings.Count(output, "bytes from server-0-") != 2 {
		t.Errorf("output of watch over TLS = %q, expected two segments", output)
	}
	if output := c.RunCommand(append([]string{"etcd", "backup", filepath.Join(directory, "backup.json")}, etcdFlags...)...); !strings.Contains(output, "Saved 1 ") {
		t.Errorf("output of backup = %q, expected one key", output)
	}

	issueCertificate(t, authority, 4, filepath.Join(directory, "public"))
	testwait.WaitUntil(t, progressTimeout, func() error {
		connection, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		if actual := connection.ConnectionState().PeerCertificates[0].SerialNumber; actual.Int64() != 4 {
			return fmt.Errorf("serial number = %v, expected that of the new certificate", actual)
		}
		return nil
	})
}
