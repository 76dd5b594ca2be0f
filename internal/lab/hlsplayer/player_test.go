package hlsplayer

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/client"
)

// fakeCluster lists segments 1 to 5, a sixth after 3 s, and the end after 5 s.
type fakeCluster struct {
	startedAt time.Time
	// moveStatus, if not 0, redirects playlist requests from host a to host b.
	moveStatus int
	canBlock   bool
	requests   []string
}

func (c *fakeCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	elapsed, file, writer := time.Since(c.startedAt), path.Base(request.URL.Path), httptest.NewRecorder()
	c.requests = append(c.requests, fmt.Sprintf("%d %s/%s", elapsed/time.Second, request.URL.Host, file))
	if request.URL.Query().Get("poll_msn") == "6" {
		time.Sleep(3*time.Second - elapsed)
		elapsed = 3 * time.Second
	}
	switch {
	case request.URL.Host == "full":
		writer.WriteHeader(http.StatusServiceUnavailable)
	case file == "index.m3u8":
		fmt.Fprint(writer, "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nhttp://a/s/media.m3u8\n")
	case file == "media.m3u8" && c.moveStatus != 0 && request.URL.Host == "a":
		http.Redirect(writer, request, "http://b/s/media.m3u8", c.moveStatus)
	case file == "media.m3u8":
		fmt.Fprint(writer, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:1\n")
		if c.canBlock {
			fmt.Fprint(writer, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n")
		}
		for index := range 5 + int(min(elapsed/(3*time.Second), 1)) {
			fmt.Fprintf(writer, "#EXTINF:2,\n%d.ts\n", index+1)
		}
		if elapsed >= 5*time.Second {
			fmt.Fprint(writer, "#EXT-X-ENDLIST\n")
		}
	}
	response := writer.Result()
	response.Request = request
	return response, nil
}

func TestPlayerSendsAStockPlayersRequests(t *testing.T) {
	for name, test := range map[string]struct {
		entryURLs  []string
		moveStatus int
		expected   []string
	}{
		"reloads sooner after an unchanged playlist": {[]string{"http://a"}, 0, []string{
			"0 a/index.m3u8", "0 a/media.m3u8", "0 a/3.ts", "0 a/4.ts", "0 a/5.ts", "2 a/media.m3u8", "3 a/media.m3u8", "3 a/6.ts", "5 a/media.m3u8",
		}},
		"remembers a 301": {[]string{"http://a"}, 301, []string{
			"0 a/index.m3u8", "0 a/media.m3u8", "0 b/media.m3u8", "0 b/3.ts", "0 b/4.ts", "0 b/5.ts", "2 b/media.m3u8",
		}},
		"forgets a 307": {[]string{"http://a"}, 307, []string{
			"0 a/index.m3u8", "0 a/media.m3u8", "0 b/media.m3u8", "0 b/3.ts", "0 b/4.ts", "0 b/5.ts", "2 a/media.m3u8",
		}},
		"reopens at the next entry": {[]string{"http://full", "http://a"}, 0, []string{"0 full/index.m3u8", "1 a/index.m3u8"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := &fakeCluster{startedAt: time.Now(), moveStatus: test.moveStatus}
				player := NewPlayer(client.ViewerOptions{DirectoryURLs: test.entryURLs, Stream: "show", Transport: cluster, OnRetry: func(error, time.Duration) {}})
				var err error
				for err == nil {
					_, err = player.ReceiveSegment(t.Context())
				}
				if !errors.Is(err, client.ErrBroadcastEnded) || !slices.Equal(cluster.requests[:len(test.expected)], test.expected) {
					t.Errorf("player ended with %v after requests %q, expected them to start with %q", err, cluster.requests, test.expected)
				}
			})
		})
	}
}

func TestPlayerUsesBlockingReloadsUntilOneHasNoNewSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{startedAt: time.Now(), canBlock: true}
		player := NewPlayer(client.ViewerOptions{DirectoryURLs: []string{"http://a"}, Stream: "show", Transport: cluster})
		for err := error(nil); err == nil; {
			_, err = player.ReceiveSegment(t.Context())
		}
		expected := []string{"0 a/5.ts", "0 a/media.m3u8", "3 a/6.ts", "3 a/media.m3u8", "4 a/media.m3u8", "5 a/media.m3u8"}
		if actual := cluster.requests[4:]; !slices.Equal(actual, expected) {
			t.Errorf("requests end with %q, expected %q", actual, expected)
		}
	})
}
