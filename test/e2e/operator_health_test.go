package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/credentials"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestServerWithAnExpiredCertificateGetsNoJoins(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	path := filepath.Join(t.TempDir(), "public")
	writeCertificate := func(lifetime time.Duration) {
		issued, err := credentials.IssueCertificate(&x509.Certificate{NotAfter: time.Now().Add(lifetime), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}, nil)
		requireNoError(t, err)
		requireNoError(t, credentials.WriteKeyPair(path+".crt", path+".key", issued))
	}
	writeCertificate(3 * time.Second)
	address := c.AllocateAddress()
	c.DefineNode("remote-directory", "directory-0-0", "--region=remote")
	c.DefineNode("remote-server", "server-0-0", "--region=remote", "--listen="+address, "--public-url=https://"+address,
		"--tls-cert-file="+path+".crt", "--tls-key-file="+path+".key")
	arguments := c.GetNode("remote-server").Argv[1:]
	startExternalProgram(t, testcluster.GetBinaryPath("bitlark"), arguments...)
	c.RestartNodes("remote-directory")
	startBroadcast(t, c, "chess", broadcastOptions{})
	waitForRouting := func(expected bool) {
		t.Helper()
		directoryURL := c.GetNode("remote-directory").URL
		testwait.WaitUntil(t, progressTimeout, func() error {
			_, entryList := fetchURL(t, directoryURL+"/v1/entry")
			// This client trusts no self-signed certificate, so a redirect to the server fails.
			status, _, err := requestStatus(t.Context(), http.MethodGet, directoryURL+"/v1/streams/chess/live", "", nil)
			_, isRedirected := errors.AsType[*tls.CertificateVerificationError](err)
			if strings.Contains(entryList, address) != expected || isRedirected != expected || (!expected && status != http.StatusOK) {
				return fmt.Errorf("entry list = %s and join = %d %v, expected the use of %s to be %t", entryList, status, fmt.Sprint(err), address, expected)
			}
			return nil
		})
	}

	waitForServerState(t, c, "remote-server", api.NodeBadCertificate)
	waitForRouting(false)
	if output := c.RunCommand("status"); !strings.Contains(output, "tls-cert-file: the certificate or its issuer expired") {
		t.Errorf("status has no warning:\n%s", output)
	}
	c.CheckCommandFails("expired", append(arguments, "--check")...)

	writeCertificate(time.Hour)
	waitForServerState(t, c, "remote-server", api.NodeServing)
	waitForRouting(true)
}

func TestFullEtcdIsReportedAndRecovers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	secrets, err := config.ReadSecretFile("secret-file", c.GetFlag("metadata-0", "secret-file"))
	requireNoError(t, err)
	clusterTLS, err := secrets.NewClusterTLS()
	requireNoError(t, err)
	etcd, err := grpc.NewClient(strings.TrimPrefix(c.GetFlag("metadata-0", "client-url"), "https://"), grpc.WithTransportCredentials(grpccredentials.NewTLS(clusterTLS)))
	requireNoError(t, err)
	defer etcd.Close()
	// etcd raises this alarm when a write would exceed its quota.
	_, err = etcdserverpb.NewMaintenanceClient(etcd).Alarm(t.Context(),
		&etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE})
	requireNoError(t, err)
	checkAlarmCount := func(expected float64) {
		t.Helper()
		if actual := readNodeMetric(t, c.GetNode("metadata-0"), "bitlark_node_etcd_alarms"); actual != expected {
			t.Errorf("bitlark_node_etcd_alarms = %v, expected %v", actual, expected)
		}
		testwait.WaitUntil(t, progressTimeout, func() error { // An external etcd has no metadata node.
			actual, status := readNodeMetric(t, c.GetNode("directory-0-0"), "bitlark_node_etcd_alarms"), c.RunCommand("status")
			if actual != expected || strings.Contains(status, "etcd is full") != (expected > 0) {
				return fmt.Errorf("the directory node has %v alarms, expected %v and a matching status:\n%s", actual, expected, status)
			}
			return nil
		})
	}
	checkAlarmCount(1)
	c.RunCommand("etcd", "compact")
	checkAlarmCount(0)
	startBroadcast(t, c, "chess", broadcastOptions{})
}

func TestEmptyPathIsNotTheWorkingDirectory(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"server", "metadata"} {
		for _, value := range []string{"", `""`, `" "`, "~"} {
			path := writeTestFile(t, filepath.Join(t.TempDir(), "node.yaml"), "data-dir: "+value)
			output, _ := exec.Command(testcluster.GetBinaryPath("bitlark"), role, "--check", "--config", path).CombinedOutput()
			if !strings.Contains(string(output), "data-dir is required") {
				t.Errorf("%s with data-dir: %s = %s, expected an error for data-dir", role, value, output)
			}
		}
	}
}

// BitlarkDeliveryLagging reads this histogram.
func TestHLSJoinCountsAsNoLag(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{Interval: 4500 * time.Millisecond})
	broadcast.waitForCount(t, 3)
	session := openHLSSession(t, c.GetNode("server-0-0").URL+"/hls/chess/index.m3u8")
	_, playlist := fetchURL(t, session.playlistURL)
	for _, uri := range listPlaylistURIs(playlist) {
		waitForSuccess(t, session.prefix+uri)
	}
	for _, server := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
		const name = "bitlark_delivery_segment_age_seconds"
		if lateCount := readNodeMetric(t, server, name+"_count") - readNodeMetric(t, server, name+`_bucket{le="4"}`); lateCount > 0 {
			t.Errorf("%s counts %v deliveries above 4 s, expected none", server.ID, lateCount)
		}
	}
}
