package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestStreamListAndUploadHealth(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	startBroadcast(t, c, "healthy", broadcastOptions{})
	startViewer(t, c.DirectoryURLs, "healthy", "region-0")
	startViewer(t, c.DirectoryURLs, "healthy", "region-1")
	keys := map[string]string{"lossy": c.CreateKey("lossy"), "ended": c.CreateKey("ended"), "silent": c.CreateKey("silent")}
	for stream, key := range keys {
		waitForUploadStatus(t, c, http.StatusCreated, stream, key, "first", 0)
	}
	server := c.ListNodes(cluster.RoleServer, "region-1")[0]
	waitForUploadStatus(t, c, http.StatusCreated, "lossy", keys["lossy"], "first", 4)
	waitForStatus(t, http.StatusBadRequest, http.MethodPut, server.URL+"/ingest/lossy/"+keys["lossy"]+"/1/video.avi", "", "content")
	waitForStatus(t, http.StatusNoContent, http.MethodDelete, server.URL+"/v1/streams/ended/broadcasts/first", keys["ended"], "")
	waitForUploadStatus(t, c, http.StatusUnauthorized, "wrong-key", "key", "first", 0)

	waitForOutput := func(pattern string, arguments ...string) {
		t.Helper()
		testwait.WaitUntil(t, progressTimeout, func() error {
			if output := c.RunCommand(arguments...); !regexp.MustCompile(strings.ReplaceAll(pattern, " ", " +")).MatchString(output) {
				return fmt.Errorf("bitlark %v printed\n%s\nexpected a match of %q", arguments, output, pattern)
			}
			return nil
		})
	}
	waitForOutput(`REJECTION\nhealthy 2 live 0.032 1.000 \d s ago 0 0 -\nlossy 0 live .* 3 1 \d+ s ago: 400 .*video.avi.*\nsilent 0 live .*$`, "streams")
	waitForOutput(`\nwrong-key 0 offline 0.000 0.000 - 0 1 .*401`, "streams", "wrong-key")
	waitForOutput(`\nhealthy 2 \d live 0.032 .*\nlossy 0 2 live .*\nsilent 0 2 live .*\nended 0 2 offline .*\n`+
		`\nUPLOAD PROBLEMS.*\nlossy live .*\nsilent live .*\nwrong-key offline .*\n\nLive streams: 3\.`, "status")
	if log := c.ReadLog(server.ID); !regexp.MustCompile(`upload rejected.*lossy`).MatchString(log) {
		t.Errorf("the log of %s does not name the rejected stream:\n%s", server.ID, log)
	}

	listURL := c.DirectoryURLs[0] + "/v1/admin/streams"
	waitForStatus(t, http.StatusUnauthorized, http.MethodGet, listURL, "", "")
	for _, suffix := range []string{"?limit=0", "?limit=1001", "?limit=many", "?after=%3Cb%3E", "/a.b/health"} {
		waitForStatus(t, http.StatusBadRequest, http.MethodGet, listURL+suffix, c.AdminToken, "")
	}
	c.KillNode(c.ListNodes(cluster.RoleDirectory, "region-1")[0].ID)
	testwait.WaitUntil(t, progressTimeout, func() error {
		var first, last api.StreamPage
		_ = json.Unmarshal(waitForStatus(t, http.StatusOK, http.MethodGet, listURL+"?limit=2", c.AdminToken, ""), &first)
		_ = json.Unmarshal(waitForStatus(t, http.StatusOK, http.MethodGet, listURL+"?limit=1&after="+first.Next, c.AdminToken, ""), &last)
		if len(first.Streams) != 2 || len(last.Streams) != 1 || last.Streams[0].Name != "silent" || last.Next != "" || !slices.Equal(first.UnreachableRegions, []string{"region-1"}) {
			return fmt.Errorf("pages = %+v and %+v, expected two streams without region-1, and then only the last stream", first, last)
		}
		return nil
	})
}
