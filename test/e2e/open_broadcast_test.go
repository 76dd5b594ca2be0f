package e2e

import (
	"net/http"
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
