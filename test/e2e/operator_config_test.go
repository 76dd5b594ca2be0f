package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func writeTestFile(t *testing.T, path, content string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("..", "..", path))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// joinThroughProxy follows the redirects of a join that claims to be forwarded for address.
func joinThroughProxy(t *testing.T, baseURL, address string) *http.Response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, baseURL+"/v1/streams/chess/live", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("X-Forwarded-For", address)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	return response
}

func TestRegionMapProxiesAndLimits(t *testing.T) {
	directory := t.TempDir()
	regionMap := writeTestFile(t, filepath.Join(directory, "regions.yaml"), "region-1: [198.51.100.0/24]\n")
	t.Setenv("BITLARK_MAX_SLOTS_PER_ADDRESS", "2")
	c := testcluster.Start(t, testcluster.Options{
		ServersPerRegion: 1,
		ServerFlags:      []string{"--config=" + writeTestFile(t, filepath.Join(directory, "server.yaml"), "trusted-proxies: [127.0.0.1]\nmax-segment-bytes: 5000\n")},
		DirectoryFlags:   []string{"--region-map-file=" + regionMap},
	})
	c.DefineNode("behind-proxy", "directory-0-0", "--trusted-proxies=127.0.0.0/8")
	c.RestartNodes("behind-proxy")
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{})
	server := c.GetNode("server-0-0")
	silentConnection, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer silentConnection.Close()

	for _, testCase := range []struct{ directory, address, expected string }{
		{"behind-proxy", "198.51.100.1", "server-1-0"},
		{"behind-proxy", "198.51.100.1, 203.0.113.1", "server-0-0"}, // The client wrote the first entry.
		{"directory-0-0", "198.51.100.2", "server-0-0"},             // It trusts no proxy.
	} {
		if actual := joinThroughProxy(t, c.GetNode(testCase.directory).URL, testCase.address).Header.Get("Bitlark-Server"); actual != testCase.expected {
			t.Errorf("%+v: served by %q", testCase, actual)
		}
	}
	for address, expected := range map[string]int{"203.0.113.9": http.StatusServiceUnavailable, "127.0.0.1": http.StatusOK} {
		slotCounts := map[string]int{}
		for range 4 { // The address gets two slots on each server.
			response := joinThroughProxy(t, server.URL, address)
			id := response.Header.Get("Bitlark-Server")
			if slotCounts[id]++; response.StatusCode != http.StatusOK || expected != http.StatusOK && slotCounts[id] > 2 {
				t.Errorf("join from %s = %d with slot counts %v, expected 200 within the limit of 2", address, response.StatusCode, slotCounts)
			}
		}
		if actual := joinThroughProxy(t, server.URL, address).StatusCode; actual != expected {
			t.Errorf("fifth join from %s = %d, expected %d", address, actual, expected)
		}
	}
	if actual := joinThroughProxy(t, server.URL, strings.Repeat("a", 32<<10)).StatusCode; actual != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("join with 32 KiB of headers = %d, expected 431", actual)
	}
	status, _, err := requestStatus(t.Context(), http.MethodPut, server.URL+"/v1/streams/chess/broadcasts/b/segments/0", broadcast.Key, make([]byte, 5001))
	if status != http.StatusRequestEntityTooLarge {
		t.Errorf("upload above max-segment-bytes = %d %v, expected 413", status, err)
	}
	if err := silentConnection.SetDeadline(time.Now().Add(progressTimeout)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(silentConnection); err != nil {
		t.Errorf("connection without a request: %v, expected the server to close it", err)
	}
}

func TestNodesRefuseToStartWithoutSecrets(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	for index, testCase := range []struct{ template, flag, expected string }{
		{"server-0-0", "--secret-file=/dev/null", "secret-file"},
		{"directory-0-0", "--secret-file=/dev/null", "secret-file"},
		{"metadata-0", "--secret-file=/dev/null", "secret-file"},
		{"directory-0-0", "--admin-token-file=/dev/null", "admin-token-file"},
		{"server-0-0", "--data-dir=" + c.GetNode("server-0-0").DataDir, "data-dir"},
		{"server-0-0", "--listen=" + c.GetFlag("server-0-0", "listen"), "listen"},
	} {
		id := fmt.Sprint("invalid-", index)
		c.DefineNode(id, testCase.template, testCase.flag)
		c.CheckCommandFails(testCase.expected, c.GetNode(id).Argv[1:]...)
	}

	c.DefineNode("outsider", "server-0-0", "--secret-file="+writeTestFile(t, filepath.Join(t.TempDir(), "secret"), "secret-of-another-cluster"))
	outsider := startExternalProgram(t, testcluster.GetBinaryPath("bitlark"), c.GetNode("outsider").Argv[1:]...)
	testwait.WaitUntil(t, progressTimeout, func() error {
		if output := outsider.readOutput(); !strings.Contains(output, "check etcd-endpoints and secret-file") {
			return fmt.Errorf("output of a node with another secret = %q", output)
		}
		return nil
	})
	if servers := readServerStatuses(t, c); len(servers) != 2 {
		t.Errorf("servers = %v, expected the original two", servers)
	}
}

// The files of deploy/ must name only settings and metrics that exist.
func TestDeploymentFilesMatchTheProduct(t *testing.T) {
	t.Parallel()
	webhookFlags, _ := startWebhookReceiver(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1, TLS: true, Ingress: true, DirectoryFlags: webhookFlags})
	secretPath := c.GetFlag("server-0-0", "secret-file")
	for _, role := range []string{"server", "directory", "metadata", "ingress"} {
		sample := strings.NewReplacer("THIS_NAME", "a", "/etc/bitlark/cluster-secret", secretPath, "/etc/bitlark/admin-token", secretPath,
			"# region-map-file: /etc/bitlark", "region-map-file: ../../deploy").Replace(readRepositoryFile(t, "deploy/"+role+".yaml"))
		if output := c.RunCommand(role, "--check", "--config", writeTestFile(t, filepath.Join(t.TempDir(), "sample.yaml"), sample)); !strings.Contains(output, "id: "+role+"-a") {
			t.Errorf("settings of the %s sample:\n%s", role, output)
		}
	}

	startBroadcast(t, c, "chess", broadcastOptions{})
	startViewer(t, c.DirectoryURLs, "chess", "").waitForMore(t, 2)
	var exposition string
	for _, id := range c.ListIDs(cluster.RoleServer, cluster.RoleDirectory, cluster.RoleMetadata, cluster.RoleIngress) {
		_, body := fetchURL(t, c.GetNode(id).URL+"/metrics")
		exposition += body
	}
	for _, name := range regexp.MustCompile(`\b(bitlark|etcd)_\w+`).FindAllString(readRepositoryFile(t, "deploy/alerts.yaml"), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(exposition) {
			t.Errorf("deploy/alerts.yaml uses %s, which no node exports", name)
		}
	}
}
