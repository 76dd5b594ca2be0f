package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// uploadRendition uploads index in rendition. declaration is the value of api.HeaderRenditions.
func (b scriptedBroadcast) uploadRendition(index int, rendition, declaration string) {
	b.t.Helper()
	url := fmt.Sprintf("%s/v1/streams/%s/broadcasts/%s/segments/%d?rendition=%s", b.baseURL, b.stream, b.id, index, rendition)
	testwait.WaitUntil(b.t, progressTimeout, func() error {
		request, err := http.NewRequestWithContext(b.t.Context(), http.MethodPut, url, strings.NewReader(b.formatBody(index)))
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+b.key)
		request.Header.Set(api.HeaderRenditions, declaration)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode >= http.StatusMultipleChoices {
			return fmt.Errorf("PUT %s = %s, expected 200 or 201", url, response.Status)
		}
		return nil
	})
}

func TestPlaylistOutlastsANewDefaultRendition(t *testing.T) {
	t.Parallel()
	const declarationFormat = `[{"name":%q,"bitrate_bps":100000},{"name":%q,"bitrate_bps":50000}]`
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	broadcast, declaration := startScriptedBroadcast(t, c, "show"), fmt.Sprintf(declarationFormat, "first", "second")
	for index := range 3 {
		broadcast.uploadRendition(index, "first", declaration)
		broadcast.uploadRendition(index, "second", declaration)
	}
	broadcast.uploadRendition(3, "second", declaration)
	_, entry := fetchURL(t, c.DirectoryURLs[0]+"/hls/show/rewind.m3u8")
	uris := listPlaylistURIs(entry)
	variantIndex := slices.IndexFunc(uris, func(uri string) bool { return strings.Contains(uri, "/second~") })
	if variantIndex < 0 {
		t.Fatalf("entry = %s, expected a variant named second", entry)
	}
	session := hlsSession{uris[variantIndex], uris[variantIndex][:strings.LastIndex(uris[variantIndex], "/")+1]}
	ids := c.ListIDs(cluster.RoleServer)
	for _, id := range ids {
		c.KillNode(id)
	}
	c.RestartNodes(ids...)
	broadcast.sendRequest(http.MethodDelete, "", "")
	uris = listPlaylistURIs(session.waitForBody(t, broadcast.formatBody(3)))
	expected := uris[len(uris)-1]
	broadcast.id = "next"
	broadcast.uploadRendition(0, "first", fmt.Sprintf(declarationFormat, "second", "first"))
	knownissue.ExpectFailure(t, func(t testing.TB) {
		for deadline := time.Now().Add(progressTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			response, playlist := fetchURL(t, session.playlistURL)
			if response.StatusCode != http.StatusOK || !slices.Contains(listPlaylistURIs(playlist), expected) {
				t.Fatalf("playlist = %d %q, expected 200 with %s", response.StatusCode, playlist, expected)
			}
		}
	})
}
