package e2e

import (
	"net/http"
	"strconv"
	"testing"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestOpenedStreamIsOfflineUntilItsFirstSegment(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key, streamURL := c.CreateKey("show"), c.GetNode("server-0-0").URL+"/v1/streams/show"
	waitForStatus(t, http.StatusOK, http.MethodPut, c.DirectoryURLs[0]+"/v1/streams/show/broadcasts/a", key, "")
	for _, liveURL := range []string{streamURL + "/live", c.DirectoryURLs[0] + "/v1/streams/show/live"} {
		if response, body := fetchURL(t, liveURL); response.StatusCode != http.StatusNotFound {
			t.Errorf("join before the first segment = %d %s, expected 404", response.StatusCode, body)
		}
	}
	waitForStatus(t, http.StatusCreated, http.MethodPut, streamURL+"/broadcasts/a/segments/0", key, "first")
	if response, body := fetchURL(t, streamURL+"/live"); body != "first" {
		t.Errorf("join after the first segment = %d %s, expected that segment", response.StatusCode, body)
	}
}

func TestOpenedBroadcastPlaysItsFirstSegmentsDuringAnEtcdOutage(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	key, streamURL := c.CreateKey("show"), c.GetNode("server-0-0").URL+"/v1/streams/show"
	liveURLs := []string{c.DirectoryURLs[0] + "/v1/streams/show/live"}
	for _, id := range []string{"server-0-0", "server-0-1", "server-0-2"} {
		liveURLs = append(liveURLs, c.GetNode(id).URL+"/v1/streams/show/live")
	}
	waitForStatus(t, http.StatusOK, http.MethodPut, streamURL+"/broadcasts/a", key, "")
	waitForStatus(t, http.StatusNotFound, http.MethodGet, liveURLs[0], "", "")
	c.KillNode(etcdID)
	for index, expected := range []string{"first", "second"} {
		waitForStatus(t, http.StatusCreated, http.MethodPut, streamURL+"/broadcasts/a/segments/"+strconv.Itoa(index), key, expected)
		for _, liveURL := range liveURLs {
			if response, body := fetchURL(t, liveURL); body != expected {
				t.Errorf("join at %s = %d %s, expected the segment %q", liveURL, response.StatusCode, body, expected)
			}
		}
	}
}
