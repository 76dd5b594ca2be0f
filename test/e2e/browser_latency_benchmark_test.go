package e2e

import (
	"flag"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/timing"
)

var (
	browserDuration = flag.Duration("browser-duration", 0, "playback time of each figure of TestMeasureLatency; 0 skips it")
	browserPlayers  = flag.String("browser-players", "page,hls.js", "players of TestMeasureLatency: page, hls.js, and mediamtx from PATH")
)

// formatConstantRate returns the options of x264 that fill the video of a clock encoder up to a bitrate.
func formatConstantRate(streamIndex, height, kilobitsPerSecond int) string {
	return fmt.Sprintf("-filter:v:%[1]d scale=-2:%[2]d:flags=neighbor -b:v:%[1]d %[3]dk -maxrate:v:%[1]d %[3]dk -bufsize:v:%[1]d %[4]dk -nal-hrd cbr",
		streamIndex, height, kilobitsPerSecond, kilobitsPerSecond/2)
}

// startLowLatencyPeer runs MediaMTX, and returns the addresses of its RTMP and HLS listeners. All other settings of these have their defaults.
func startLowLatencyPeer(t *testing.T, c *testcluster.Cluster) (rtmpAddress, hlsAddress string) {
	rtmpAddress, hlsAddress = c.AllocateAddress(), c.AllocateAddress()
	startExternalProgram(t, "mediamtx", writeTestFile(t, filepath.Join(t.TempDir(), "mediamtx.yml"),
		fmt.Sprintf("{rtsp: no, webrtc: no, srt: no, rtmpAddress: %q, hlsAddress: %q, paths: {all_others: {}}}", rtmpAddress, hlsAddress)))
	testwait.WaitUntil(t, progressTimeout, func() error {
		connection, err := net.Dial("tcp", hlsAddress)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return rtmpAddress, hlsAddress
}

// TestMeasureLatency is a benchmark of the time from the camera to the screen, for 360p at 2.5 Mbit/s over RTMP. Each region has one
// server, so a part crosses to region-1 and back before its acknowledgement. The players run side by side in region-1.
func TestMeasureLatency(t *testing.T) {
	if *browserDuration == 0 {
		t.Skip("needs -browser-duration")
	}
	t.Run("loopback", func(t *testing.T) { measureLatency(t, 2*time.Second, false) })
	t.Run("distant", func(t *testing.T) { measureLatency(t, 2*time.Second, true) })
	t.Run("rare-keyframes", func(t *testing.T) { measureLatency(t, 250*time.Second/clockFrameRate+time.Millisecond, false) })
}

// With isDistant, the regions are 80 ms apart, and the viewer has a link of 50 ms that loses 0.1% of its packets.
func measureLatency(t *testing.T, keyframeInterval time.Duration, isDistant bool) {
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 1, Ingress: true, BinaryPath: *browserNodeBinary})
	if isDistant {
		delayPeerLinks(t, c, 80*time.Millisecond)
	}
	addresses, rateOptions := listNodeAddresses(c), formatConstantRate(0, 360, 2500)
	pageURLs := map[string]string{"page": c.DirectoryURLs[1] + "/watch/show", "hls.js": serveStockPlayer(t, c.DirectoryURLs[1]+"/hls/show/low-latency.m3u8")}
	if strings.Contains(*browserPlayers, "mediamtx") {
		rtmpAddress, hlsAddress := startLowLatencyPeer(t, c)
		startClockEncoder(t, "rtmp://"+rtmpAddress+"/show", keyframeInterval, rateOptions)
		addresses, pageURLs["mediamtx"] = append(addresses, hlsAddress), "http://"+hlsAddress+"/show/"
	}
	startClockEncoder(t, newIngressStream(t, c, "show").buildURL(c.RTMPURLs[0]), keyframeInterval, rateOptions)
	var options []chromedp.ExecAllocatorOption
	if isDistant {
		options = append(options, startViewerLink(t, addresses, 0.001).route)
	}
	browser, players := startBrowser(t, options...), make(map[string]videoPlayer)
	waitForLiveStream(t, c, "show")
	time.Sleep(2 * keyframeInterval)
	for name := range strings.SplitSeq(*browserPlayers, ",") {
		player := openBrowserPlayer(t, browser, pageURLs[name])
		player.runScript(clockReaderScript)
		players[name] = player
	}
	waitForPlayback(t, "join", players, 8*time.Second)
	for _, player := range players {
		player.(browserPlayer).takeClockAges()
		player.(browserPlayer).takeInterruptions()
	}
	time.Sleep(*browserDuration)
	for name, player := range players {
		ages := player.(browserPlayer).takeClockAges()
		freezes, stallCount := player.(browserPlayer).takeInterruptions()
		if len(ages) == 0 {
			t.Fatalf("%s has shown no frame: %s", name, player.describeState())
		}
		t.Logf("%s: latency %v, p99 %v, %d frames, %d stalls, freezes in ms %v", name, timing.GetQuantile(ages, 0.5), timing.GetQuantile(ages, 0.99), len(ages), stallCount, freezes)
	}
}
