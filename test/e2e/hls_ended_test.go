package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestSessionKeepsItsEndListAfterTheRestartOfAllServers(t *testing.T) {
	t.Parallel()
	checkEndListAfterRestart(t, false)
}

// checkEndListAfterRestart restarts both servers after a playlist has ended. With changesServer, the next reload goes to the other one.
func checkEndListAfterRestart(t *testing.T, changesServer bool) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	broadcast := startScriptedBroadcast(t, c, "show")
	broadcast.uploadRange(0, 2)
	session := openHLSSession(t, c.DirectoryURLs[0]+"/hls/show/index.m3u8")
	server := waitForAudience(t, c, "show", 1)[0]
	broadcast.sendRequest(http.MethodDelete, "", "")
	testwait.WaitUntil(t, time.Minute, func() error {
		if _, playlist := fetchURL(t, session.playlistURL); !strings.Contains(playlist, "#EXT-X-ENDLIST") {
			return fmt.Errorf("playlist %q lacks EXT-X-ENDLIST", playlist)
		}
		return nil
	})
	ids := c.ListIDs(cluster.RoleServer)
	for _, id := range ids {
		c.KillNode(id)
		if changesServer {
			session.playlistURL = strings.Replace(session.playlistURL, c.GetNode(server).URL, c.GetNode(id).URL, 1)
		}
	}
	c.RestartNodes(ids...)
	testwait.WaitUntil(t, progressTimeout, func() error {
		response, playlist := fetchURL(t, session.playlistURL)
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("playlist = %d %s, expected 200", response.StatusCode, playlist)
		}
		if !strings.Contains(playlist, "#EXT-X-ENDLIST") {
			t.Errorf("playlist %q from %s has lost EXT-X-ENDLIST at the restart", playlist, response.Request.URL.Host)
		}
		return nil
	})
}

func TestSessionKeepsItsEndListAtAnotherServerAfterTheRestartOfBothHolders(t *testing.T) {
	t.Parallel()
	checkEndListAfterRestart(t, true)
}
