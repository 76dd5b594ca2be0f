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
	b.uploadWithHeader(index, "?rendition="+rendition, api.HeaderRenditions, declaration)
}

// uploadWithHeader uploads to the URL of segment index followed by urlSuffix.
func (b scriptedBroadcast) uploadWithHeader(index int, urlSuffix, headerName, headerValue string) {
	b.t.Helper()
	url := fmt.Sprintf("%s/v1/streams/%s/broadcasts/%s/segments/%d%s", b.baseURL, b.stream, b.id, index, urlSuffix)
	testwait.WaitUntil(b.t, progressTimeout, func() error {
		request, err := http.NewRequestWithContext(b.t.Context(), http.MethodPut, url, strings.NewReader(b.formatBody(index)))
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+b.key)
		request.Header.Set(headerName, headerValue)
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

const renditionPairFormat = `[{"name":%q,"bitrate_bps":100000},{"name":%q,"bitrate_bps":50000}]`

// restartHoldersWithALaggingRendition ends a broadcast whose last number only the rendition "second" has. lastURI is that
// segment in the playlist of session.
func restartHoldersWithALaggingRendition(t *testing.T) (broadcast scriptedBroadcast, session hlsSession, lastURI string) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	broadcast, declaration := startScriptedBroadcast(t, c, "show"), fmt.Sprintf(renditionPairFormat, "first", "second")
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
	session = hlsSession{uris[variantIndex], uris[variantIndex][:strings.LastIndex(uris[variantIndex], "/")+1]}
	ids := c.ListIDs(cluster.RoleServer)
	for _, id := range ids {
		c.KillNode(id)
	}
	c.RestartNodes(ids...)
	broadcast.sendRequest(http.MethodDelete, "", "")
	uris = listPlaylistURIs(session.waitForBody(t, broadcast.formatBody(3)))
	return broadcast, session, uris[len(uris)-1]
}

func TestPlaylistOutlastsANewDefaultRendition(t *testing.T) {
	t.Parallel()
	for name, startBroadcast := range map[string]func(scriptedBroadcast){
		"declared first": func(next scriptedBroadcast) {
			next.uploadRendition(0, "first", fmt.Sprintf(renditionPairFormat, "second", "first"))
		},
		"undeclared": func(next scriptedBroadcast) { next.uploadWithHeader(0, "/parts/0", api.HeaderDuration, "0.4") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			broadcast, session, expected := restartHoldersWithALaggingRendition(t)
			broadcast.id = "next"
			startBroadcast(broadcast)
			knownissue.ExpectFailure(t, func(t testing.TB) {
				for deadline := time.Now().Add(progressTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
					response, playlist := fetchURL(t, session.playlistURL)
					if response.StatusCode != http.StatusOK || !slices.Contains(listPlaylistURIs(playlist), expected) {
						t.Fatalf("playlist = %d %q, expected 200 with %s", response.StatusCode, playlist, expected)
					}
				}
			})
		})
	}
}
