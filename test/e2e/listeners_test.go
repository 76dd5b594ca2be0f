package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// checkResponse returns an error unless the response to request has status, and a body that contains text.
func checkResponse(request *http.Request, status int, text string) error {
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != status || !strings.Contains(string(body), text) {
		return fmt.Errorf("%s %s = %d %s, expected %d with %q", request.Method, request.URL, response.StatusCode, body, status, text)
	}
	return nil
}

func TestUploadsAreSentToThePriorityListener(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1, TLS: true})
	server, address := c.ListNodes(cluster.RoleServer, "region-0")[0], c.AllocateAddress()
	priorityURL := server.URL[:strings.LastIndex(server.URL, ":")] + address[strings.LastIndex(address, ":"):]
	c.KillNode(server.ID)
	c.SetFlags(server.ID, "--priority-listen="+address, "--priority-url="+priorityURL)
	c.RestartNodes(server.ID)
	key := c.CreateKey("chess")
	for index, baseURL := range []string{c.DirectoryURLs[0], server.URL, priorityURL} {
		testwait.WaitUntil(t, progressTimeout, func() error {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, fmt.Sprint(baseURL, "/v1/streams/chess/broadcasts/a/segments/", index), strings.NewReader("body"))
			request.Header.Set("Authorization", "Bearer "+key)
			return checkResponse(request, http.StatusCreated, priorityURL)
		})
	}
}

func TestServerThatHadViewersAcceptsConnectionsBeforeItsRegistration(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1, TLS: true})
	broadcast, server := startBroadcast(t, c, "chess", broadcastOptions{}), c.ListNodes(cluster.RoleServer, "region-0")[0]
	viewer := startViewer(t, []string{server.URL}, "chess", "")
	viewer.waitForMore(t, 1)
	server = c.GetNode(viewer.listEvents()[0].Server)
	testwait.WaitUntil(t, progressTimeout, func() error {
		_, err := os.Stat(filepath.Join(server.DataDir, "restart-reserve.json"))
		return err
	})
	viewer.waitForMore(t, 4) // The first version of that file may precede the viewer.
	broadcast.Stop()
	for _, id := range append(c.ListIDs(cluster.RoleMetadata), server.ID) {
		c.KillNode(id)
	}
	process, err := subprocess.StartProcess(server.Argv, devcluster.GetLogPath(c.DataDirectory, server.ID))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { subprocess.StopProcesses(time.Second, process) })
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/healthz", nil)
	testwait.WaitUntil(t, progressTimeout, func() error { return checkResponse(request, http.StatusServiceUnavailable, "the node is starting") })
	c.RestartNodes(c.ListIDs(cluster.RoleMetadata)...)
	testwait.WaitUntil(t, progressTimeout, func() error { return checkResponse(request, http.StatusOK, "ok") })
}
