package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestEmptyNodesNameTheMissingCommand(t *testing.T) {
	t.Parallel()
	const missingCommand = "bitlark etcd init"
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	c.CheckCommandFails("already initialized", "etcd", "init")
	members := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	for _, id := range append(members, "metadata-0") {
		c.KillNode(id)
		c.WipeDisk(id)
	}
	processes := make(map[string]*subprocess.Process)
	for _, id := range members {
		process, err := subprocess.StartProcess(c.GetNode(id).Argv, devcluster.GetLogPath(c.DataDirectory, id))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { subprocess.StopProcesses(time.Second, process) })
		processes[id] = process
	}
	c.RestartNodes("metadata-0")
	testwait.WaitUntil(t, time.Minute, func() error {
		for _, id := range members {
			if !strings.Contains(c.ReadLog(id), missingCommand) {
				return fmt.Errorf("%s has not logged %q", id, missingCommand)
			}
		}
		return nil
	})
	c.CheckCommandFails(missingCommand, "status")
	secrets, err := config.ReadSecretFile("secret-file", c.GetFlag(members[0], "secret-file"))
	if err != nil {
		t.Fatal(err)
	}
	signer, err := token.NewClusterSigner(secrets)
	if err != nil {
		t.Fatal(err)
	}
	viewerToken := signer.SignToken(token.Claims{ViewerID: 1, Stream: "old", Server: "server-0-0", ExpiresAt: time.Now().Add(token.Lifetime)})
	if response, body := fetchURL(t, c.DirectoryURLs[0]+"/v1/streams/old/live?token="+viewerToken); response.Header.Get("Link") == "" {
		t.Errorf("response to a viewer = %s %q, expected a Link with a renewed token", response.Status, body)
	}

	c.RunCommand("etcd", "init")
	for id, process := range processes {
		if err := devcluster.WaitUntilHealthy(t.Context(), c.GetNode(id).URL, process); err != nil {
			t.Fatalf("%s: %v", id, err)
		}
	}
	if number := publishTexts(t, c, "new", c.CreateKey("new"), "a"); number != 1 {
		t.Errorf("first number = %d, expected 1", number)
	}
}
