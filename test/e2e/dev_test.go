package e2e

import (
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestDevRunsEveryNodeAndStopsThem(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	for _, node := range c.Nodes {
		for _, path := range []string{"/healthz", "/metrics"} {
			response, err := http.Get(node.URL + path)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if response.StatusCode != http.StatusOK {
				t.Errorf("%s of %s = %d, expected 200", path, node.ID, response.StatusCode)
			}
		}
	}
	output, err := exec.Command(testcluster.GetBinaryPath("bitlark"), "dev", "--port=0", "--data-dir="+c.DataDirectory).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "in use") {
		t.Errorf("second cluster on one data-dir = %v, %q; expected an error that it is in use", err, output)
	}
	c.SignalNode("server-0-0", syscall.SIGSTOP)
	c.StopCluster()
	for _, node := range c.Nodes {
		if syscall.Kill(node.PID, 0) == nil {
			t.Errorf("node %s is running after the cluster has stopped", node.ID)
		}
	}

	restarted := testcluster.Start(t, testcluster.Options{DataDirectory: c.DataDirectory})
	if restarted.AdminToken != c.AdminToken {
		t.Error("a later run on the same data-dir has another admin token")
	}
}

func TestDevServesHTTPSOnEveryPublicPort(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1, TLS: true, Demo: true})
	for _, node := range c.Nodes {
		if response, _ := fetchURL(t, node.URL+"/healthz"); response.TLS == nil || response.StatusCode != http.StatusOK {
			t.Errorf("%s/healthz = %d, expected 200 over HTTPS", node.URL, response.StatusCode)
		}
	}
	c.RunCommand("status")
	c.RunCommand("watch", "demo", "--wait", "--count=1")
	c.RunCommand("raid", "demo", "--viewers=2", "--ramp=0s", "--duration=3s")
	c.CheckCommandFails("no PEM block found", "status", "--ca-file="+c.GetFlag("server-0-0", "secret-file"))
}
