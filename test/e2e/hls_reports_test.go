package e2e

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// The tests in this file reproduce faults that operators have reported for other streaming servers.

var useLongPauses = flag.Bool("long-pauses", false, "let broadcasters pause for 60 s and for the whole window, instead of 5 s")

// scriptedBroadcast uploads one segment at a time. Each body names its broadcast and index.
type scriptedBroadcast struct {
	t                   *testing.T
	baseURL, stream, id string
	key                 string
}

func (b scriptedBroadcast) formatBody(index int) string { return fmt.Sprintf("%s/%d", b.id, index) }

func (b scriptedBroadcast) sendRequest(method, pathSuffix, body string) {
	b.t.Helper()
	testwait.WaitUntil(b.t, progressTimeout, func() error {
		url := fmt.Sprintf("%s/v1/streams/%s/broadcasts/%s%s", b.baseURL, b.stream, b.id, pathSuffix)
		status, _, err := requestStatus(b.t.Context(), method, url, b.key, []byte(body))
		if err == nil && status >= http.StatusMultipleChoices {
			return fmt.Errorf("%s %s: status %d", method, url, status)
		}
		return err
	})
}

// uploadRange uploads the indexes first to last.
func (b scriptedBroadcast) uploadRange(first, last int) {
	b.t.Helper()
	for index := first; index <= last; index++ {
		b.sendRequest(http.MethodPut, "/segments/"+strconv.Itoa(index), b.formatBody(index))
	}
}

func startScriptedBroadcast(t *testing.T, c *testcluster.Cluster, stream string) scriptedBroadcast {
	return scriptedBroadcast{t: t, baseURL: c.DirectoryURLs[0], stream: stream, id: "first", key: c.CreateKey(stream)}
}

// hlsSession is a media playlist URL, and its prefix for relative URIs.
type hlsSession struct{ playlistURL, prefix string }

func openHLSSession(t *testing.T, entryURL string) hlsSession {
	t.Helper()
	response, entry := fetchURL(t, entryURL)
	if response.StatusCode != http.StatusOK || len(listPlaylistURIs(entry)) != 1 {
		t.Fatalf("entry = %d %s, expected a playlist with one variant", response.StatusCode, entry)
	}
	playlistURL := listPlaylistURIs(entry)[0]
	return hlsSession{playlistURL, playlistURL[:strings.LastIndex(playlistURL, "/")+1]}
}

// waitForBody returns the playlist once its last segment has the body expected.
func (s hlsSession) waitForBody(t *testing.T, expected string) (playlist string) {
	t.Helper()
	testwait.WaitUntil(t, progressTimeout, func() error {
		var response *http.Response
		if response, playlist = fetchURL(t, s.playlistURL); response.StatusCode != http.StatusOK {
			return fmt.Errorf("playlist: %s", playlist)
		}
		uris := listPlaylistURIs(playlist)
		if _, actual := fetchURL(t, s.prefix+uris[len(uris)-1]); actual != expected {
			return fmt.Errorf("the last segment is %q, expected %q", actual, expected)
		}
		return nil
	})
	return playlist
}

func countDiscontinuityTags(playlist string) int {
	return strings.Count(playlist, "#EXT-X-DISCONTINUITY\n")
}

func pauseBroadcaster(longDuration time.Duration) {
	if !*useLongPauses {
		longDuration = 5 * time.Second
	}
	time.Sleep(longDuration)
}

func TestNumberingContinuesAfterIngestRestart(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	broadcast := startScriptedBroadcast(t, c, "show")
	broadcast.uploadRange(0, 20)
	viewer := startViewer(t, c.DirectoryURLs, "show", "")
	testwait.WaitUntil(t, progressTimeout, func() error { return checkLastBody(viewer, "first/20") })

	owner := c.GetStream("show").Owner
	c.KillNode(owner)
	c.RestartNodes(owner)
	broadcast.id = "second"
	broadcast.uploadRange(0, 0)
	testwait.WaitUntil(t, progressTimeout, func() error { return checkLastBody(viewer, "second/0") })
	if deliveries := viewer.listEvents(); deliveries[len(deliveries)-1].Number != 22 || !deliveries[len(deliveries)-1].Discontinuity {
		t.Errorf("last delivery = %+v, expected segment 22 with a discontinuity", deliveries[len(deliveries)-1])
	}
}

func checkLastBody(viewer *testViewer, expected string) error {
	if deliveries := viewer.listEvents(); len(deliveries) == 0 || string(deliveries[len(deliveries)-1].Body) != expected {
		return fmt.Errorf("none of %d deliveries is the last with body %q", len(deliveries), expected)
	}
	return nil
}

func TestHLSOperatorReports(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	for name, runTest := range map[string]func(*testing.T, *testcluster.Cluster){
		"no URL has two bodies":          testSegmentURLsAreNotReused,
		"an outage keeps the history":    testOutageKeepsHistory,
		"the first seed address is dead": testDeadSeedAddress,
		"every hop passes CORS":          testCORSAtEveryHop,
		"one gap gives one marker":       testOneGapGivesOneMarker,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTest(t, c)
		})
	}
}

func testSegmentURLsAreNotReused(t *testing.T, c *testcluster.Cluster) {
	broadcast := startScriptedBroadcast(t, c, "reused")
	bodies := make(map[string]string)
	for _, broadcast.id = range []string{"first", "second"} {
		broadcast.uploadRange(0, 4)
		session := openHLSSession(t, c.DirectoryURLs[1]+"/hls/reused/rewind.m3u8")
		for _, uri := range listPlaylistURIs(session.waitForBody(t, broadcast.formatBody(4))) {
			// The file name alone is the key, as in a cache that ignores tokens.
			if _, body := fetchURL(t, session.prefix+uri); bodies[uri] == "" {
				bodies[uri] = body
			} else if bodies[uri] != body {
				t.Errorf("%s returned %q and then %q", uri, bodies[uri], body)
			}
		}
		if broadcast.sendRequest(http.MethodDelete, "", ""); broadcast.id == "first" {
			pauseBroadcaster(segment.WindowDuration + time.Minute)
		}
	}
	if len(bodies) != 10 {
		t.Errorf("%d file names for 10 segments: %v", len(bodies), bodies)
	}
}

func testOutageKeepsHistory(t *testing.T, c *testcluster.Cluster) {
	broadcast := startScriptedBroadcast(t, c, "outage")
	broadcast.uploadRange(0, 29)
	live := openHLSSession(t, c.DirectoryURLs[1]+"/hls/outage/index.m3u8")
	pauseBroadcaster(time.Minute)
	broadcast.id = "second"
	broadcast.uploadRange(0, 1)
	if playlist := live.waitForBody(t, "second/1"); countDiscontinuityTags(playlist) != 1 || strings.Contains(playlist, "ENDLIST") {
		t.Errorf("expected an open playlist with one discontinuity:\n%s", playlist)
	}
	rewind := openHLSSession(t, c.DirectoryURLs[1]+"/hls/outage/rewind.m3u8")
	uris := listPlaylistURIs(rewind.waitForBody(t, "second/1"))
	if len(uris) != 32 {
		t.Fatalf("the rewind playlist has %d segments, expected 32", len(uris))
	}
	for index, uri := range uris[:30] {
		if _, body := fetchURL(t, rewind.prefix+uri); body != fmt.Sprintf("first/%d", index) {
			t.Errorf("%s = %q, expected first/%d", uri, body, index)
		}
	}
}

func testDeadSeedAddress(t *testing.T, c *testcluster.Cluster) {
	stopped := httptest.NewServer(http.NotFoundHandler())
	stopped.Close()
	urls := append([]string{stopped.URL}, c.DirectoryURLs...)
	broadcast := startBroadcast(t, c, "seeds", broadcastOptions{URLs: urls})
	viewer := startViewer(t, urls, "seeds", "")
	viewer.waitForMore(t, 3)
	if skippedCount := viewer.checkDeliveries(t, broadcast); skippedCount != 0 {
		t.Errorf("%d segments were skipped, expected 0", skippedCount)
	}
}

func testCORSAtEveryHop(t *testing.T, c *testcluster.Cluster) {
	startScriptedBroadcast(t, c, "cors").uploadRange(0, 2)
	directoryURL := c.DirectoryURLs[1]
	session := openHLSSession(t, directoryURL+"/hls/cors/index.m3u8")
	for _, target := range []string{
		directoryURL + "/hls/cors/index.m3u8", directoryURL + "/hls/offline/index.m3u8", directoryURL + "/hls/bad!/index.m3u8",
		directoryURL + "/v1/streams/cors/live", directoryURL + "/v1/streams/cors/segments/1",
		session.playlistURL, session.prefix + "steering.json", session.prefix + "3.ts", session.prefix + "9.ts", session.prefix + "other",
	} {
		for _, method := range []string{http.MethodOptions, http.MethodGet} {
			for location := target; location != ""; {
				request, _ := http.NewRequest(method, location, nil)
				request.Header.Set("Origin", "null")
				response, err := http.DefaultTransport.RoundTrip(request)
				if err != nil {
					t.Fatal(err)
				}
				_ = response.Body.Close()
				header := response.Header
				if header.Get("Access-Control-Allow-Origin") != "*" || !strings.Contains(header.Get("Access-Control-Expose-Headers"), "Retry-After") ||
					(method == http.MethodOptions && response.StatusCode != http.StatusNoContent) {
					t.Errorf("%s %s = %d with headers %v", method, location, response.StatusCode, header)
				}
				location = header.Get("Location")
			}
		}
	}
}

func testOneGapGivesOneMarker(t *testing.T, c *testcluster.Cluster) {
	const lostIndex, lastIndex = 180, 200
	broadcast := startScriptedBroadcast(t, c, "marker")
	broadcast.uploadRange(0, 2)
	session := openHLSSession(t, c.DirectoryURLs[1]+"/hls/marker/index.m3u8")
	var initialSequence int
	for index := 3; index <= lastIndex; index++ {
		if index == lostIndex {
			continue
		}
		broadcast.uploadRange(index, index)
		broadcast.uploadRange(index, index)
		playlist := session.waitForBody(t, broadcast.formatBody(index))
		_, remainder, _ := strings.Cut(playlist, "#EXT-X-DISCONTINUITY-SEQUENCE:")
		sequence, _ := strconv.Atoi(strings.Fields(remainder)[0])
		if index == 3 {
			initialSequence = sequence
		}
		expectedTagCount, expectedSequence := 0, initialSequence
		if index > lostIndex+15 {
			expectedSequence++
		} else if index > lostIndex {
			expectedTagCount = 1
		}
		if countDiscontinuityTags(playlist) != expectedTagCount || sequence != expectedSequence {
			t.Fatalf("after index %d, expected %d markers and discontinuity sequence %d:\n%s", index, expectedTagCount, expectedSequence, playlist)
		}
	}
}

func TestSessionTokenSurvivesDrainAndIsRequired(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	startBroadcast(t, c, "show", broadcastOptions{})
	startBroadcast(t, c, "other", broadcastOptions{})
	session := openHLSSession(t, c.DirectoryURLs[1]+"/hls/show/index.m3u8")
	server := waitForAudience(t, c, "show", 1)[0]
	c.SignalNode(server, syscall.SIGTERM)
	var segmentURL string
	testwait.WaitUntil(t, progressTimeout, func() error {
		response, playlist := fetchURL(t, session.playlistURL)
		if response.StatusCode != http.StatusOK {
			t.Fatalf("playlist during the drain = %d %s", response.StatusCode, playlist)
		}
		if redirect := response.Request.Response; redirect == nil || redirect.StatusCode != http.StatusMovedPermanently {
			return fmt.Errorf("server %s has not moved the player", server)
		}
		segmentURL = strings.TrimSuffix(response.Request.URL.String(), "media.m3u8") + listPlaylistURIs(playlist)[0]
		return nil
	})
	token := strings.Split(segmentURL, "/")[6]
	for target, expected := range map[string]int{
		segmentURL: http.StatusOK,
		strings.Replace(segmentURL, token, "none", 1):       http.StatusForbidden,
		strings.Replace(segmentURL, token, token[1:], 1):    http.StatusForbidden,
		strings.Replace(segmentURL, "/show/", "/other/", 1): http.StatusForbidden,
	} {
		if response, _ := fetchURL(t, target); response.StatusCode != expected {
			t.Errorf("GET %s = %d, expected %d", target, response.StatusCode, expected)
		}
	}
}
