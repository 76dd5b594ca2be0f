package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// libraryDirectory has the players that scripts/check-web.sh installs.
const libraryDirectory = "../../internal/playback/web/node_modules"

// libraryPlayerScripts play the constant source in the element video, with default settings.
var libraryPlayerScripts = map[string]string{
	"Shaka": `<script src="/shaka-player/dist/shaka-player.compiled.js"></script><script>
const player = new shaka.Player(), record = (error) => (window.errors ??= []).push(error.code + " " + String(error.data?.[0]).replace(/\/hls.*\//, " "));
player.addEventListener("error", ({detail}) => record(detail));
player.attach(video).then(() => player.load(source)).catch(record);</script>`,
	"video.js": `<script src="/video.js/dist/video.min.js"></script><script>
const player = videojs(video);
player.on("error", () => (window.errors ??= []).push(player.error().message));
player.src({src: source, type: "application/x-mpegURL"});</script>`,
}

// serveLibraryPlayer returns the URL of a page on which the player name plays source.
func serveLibraryPlayer(t *testing.T, name, source string) string {
	if _, err := os.Stat(libraryDirectory + "/shaka-player"); err != nil {
		t.Skip("Shaka Player and video.js are not installed; run scripts/check-web.sh")
	}
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(libraryDirectory)))
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `<!doctype html><video muted autoplay crossorigin></video><script>const video = document.querySelector("video"), source = %q;
Object.defineProperty(navigator, "onLine", {value: true}); // It is false on a machine without a LAN.
</script>%s`, source, libraryPlayerScripts[name])
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

// The players are in region-1, and the holders in region-0.
func TestLibraryPlayersContinueAfterTheCrashOfTheirServer(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 5})
	// A pathway clone replaces only the host name, so the servers get one each, and share a port.
	_, port, _ := net.SplitHostPort(c.AllocateAddress())
	serverIDs := c.ListIDs(cluster.RoleServer)
	c.StopNodes(serverIDs...)
	for index, id := range serverIDs {
		c.SetPublicAddress(id, fmt.Sprintf("127.0.0.%d:%s", 101+index, port))
	}
	c.RestartNodes(serverIDs...)
	startHLSEncoder(t, c.DirectoryURLs[0], "show", c.CreateKey("show"))
	waitForLiveStream(t, c, "show")
	entryURL := c.DirectoryURLs[1] + "/hls/show/index.m3u8"
	players := map[string]videoPlayer{"hls.js": openBrowserPlayer(t, browser, serveStockPlayer(t, entryURL))}
	players["hls.js"].(browserPlayer).runScript(`void Object.defineProperty(navigator, "onLine", {value: true})`)
	for name := range libraryPlayerScripts {
		players[name] = openBrowserPlayer(t, browser, serveLibraryPlayer(t, name, entryURL))
	}
	waitForPlayback(t, "join", players, time.Second)
	for _, server := range waitForAudience(t, c, "show", len(players)) {
		c.KillNode(server)
	}
	waitForPlayback(t, "crash", players, 10*time.Second) // No player buffers as much.
}
